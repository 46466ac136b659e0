find_package(CLI11 REQUIRED)

# One source file per command; each registers itself (see command.h).
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(codedlm ${sources})
set_target_properties(codedlm PROPERTIES UNITY_BUILD ON)  # Compiles the header-only CLI11 once.
set(libraries
  codedlm_api codedlm_boards codedlm_client codedlm_coding codedlm_cooperative
  codedlm_coordinator_node codedlm_device codedlm_http codedlm_import codedlm_launcher codedlm_admin
  codedlm_library
  codedlm_model codedlm_net codedlm_proxy codedlm_reference_stream codedlm_request codedlm_sizing
  codedlm_schema codedlm_station codedlm_text)
target_link_libraries(codedlm PRIVATE ${libraries} CLI11::CLI11)
codedlm_stamp_program(codedlm)
codedlm_check_includes(codedlm DEPENDS ${libraries})
