codedlm_add_module(audit
  DEPENDS codedlm_generator codedlm_heartbeats codedlm_sampling codedlm_state
  TEST_DEPENDS codedlm_fakes codedlm_log)
