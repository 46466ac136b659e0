find_package(CLI11 REQUIRED)
codedlm_add_module(simulator
  DEPENDS codedlm_audit codedlm_bit_flips codedlm_coding codedlm_coordinator_node codedlm_device_fixtures
          codedlm_defaults codedlm_disk_cache codedlm_engine codedlm_fakes codedlm_faulty_coordinator
          codedlm_faulty_device codedlm_generator codedlm_log
          codedlm_model codedlm_protocol codedlm_remediation codedlm_rounds codedlm_state codedlm_store)

if(CODEDLM_BUILD_TESTS)
  add_executable(codedlm-simulator main.cc)
  target_link_libraries(codedlm-simulator PRIVATE codedlm_simulator CLI11::CLI11)
endif()

codedlm_shard_test(simulator_test 4)
