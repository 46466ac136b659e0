find_package(CLI11 REQUIRED)
codedlm_add_module(faulty_device
  DEPENDS codedlm_coding codedlm_device codedlm_protocol codedlm_station
  TEST_DEPENDS codedlm_device_fixtures codedlm_model)

add_executable(codedlm-faulty-device main.cc)
target_link_libraries(codedlm-faulty-device PRIVATE codedlm_faulty_device CLI11::CLI11)
