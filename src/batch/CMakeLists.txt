codedlm_add_module(batch
  DEPENDS codedlm_log codedlm_request codedlm_schema codedlm_state codedlm_store
  TEST_DEPENDS codedlm_fakes)
