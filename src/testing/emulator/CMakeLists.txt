find_package(CLI11 REQUIRED)
codedlm_add_module(emulator)

add_executable(codedlm-emulator main.cc)
target_link_libraries(codedlm-emulator PRIVATE codedlm_emulator CLI11::CLI11)
