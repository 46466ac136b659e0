codedlm_add_module(coordinator_node
  DEPENDS codedlm_api codedlm_cache codedlm_coding codedlm_disk_cache
          codedlm_engine codedlm_fleet codedlm_generator codedlm_health codedlm_kernels codedlm_library
          codedlm_log codedlm_model codedlm_models codedlm_net codedlm_protocol codedlm_registry
          codedlm_remediation codedlm_request codedlm_self_check codedlm_state codedlm_station codedlm_store
  TEST_DEPENDS codedlm_fakes)
