codedlm_add_module(log
  DEPENDS codedlm_audit codedlm_generator codedlm_heartbeats codedlm_model codedlm_scheduling
          codedlm_state codedlm_store
  TEST_DEPENDS codedlm_fakes codedlm_sampling)

codedlm_shard_test(log_test 4)
