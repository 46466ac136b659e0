codedlm_add_module(api
  DEPENDS codedlm_boards codedlm_health codedlm_http codedlm_log codedlm_models codedlm_pages
          codedlm_registry codedlm_station codedlm_text
  TEST_DEPENDS codedlm_simulation)
