codedlm_add_module(health
  DEPENDS codedlm_coding codedlm_state codedlm_store
  TEST_DEPENDS codedlm_fakes)
