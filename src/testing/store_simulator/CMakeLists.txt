find_package(CLI11 REQUIRED)
codedlm_add_module(store_simulator DEPENDS codedlm_fakes codedlm_store)

if(CODEDLM_BUILD_TESTS)
  add_executable(codedlm-store-simulator main.cc)
  target_link_libraries(codedlm-store-simulator PRIVATE codedlm_store_simulator CLI11::CLI11)
endif()
