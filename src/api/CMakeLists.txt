codedlm_add_module(api
  DEPENDS codedlm_admin codedlm_answer codedlm_audit codedlm_batch codedlm_boards codedlm_coding
          codedlm_cooperative codedlm_generator codedlm_schema codedlm_health
          codedlm_http codedlm_library codedlm_log codedlm_model codedlm_models codedlm_net codedlm_pages
          codedlm_registry codedlm_remediation codedlm_request codedlm_sampling codedlm_state codedlm_station
          codedlm_store codedlm_text
  TEST_DEPENDS codedlm_fakes)
