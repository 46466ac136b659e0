codedlm_add_module(fleet
  DEPENDS codedlm_defaults codedlm_generator codedlm_model codedlm_sampling codedlm_text
  TEST_DEPENDS codedlm_fakes codedlm_log)
