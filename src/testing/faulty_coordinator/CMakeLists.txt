find_package(CLI11 REQUIRED)
codedlm_add_module(faulty_coordinator
  DEPENDS codedlm_coordinator_node codedlm_engine codedlm_model codedlm_station)

add_executable(codedlm-faulty-coordinator main.cc)
target_link_libraries(codedlm-faulty-coordinator PRIVATE codedlm_faulty_coordinator CLI11::CLI11)
codedlm_stamp_program(codedlm-faulty-coordinator)
