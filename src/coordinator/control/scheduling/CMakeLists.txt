codedlm_add_module(scheduling
  DEPENDS codedlm_audit codedlm_cache codedlm_generator codedlm_heartbeats codedlm_model
          codedlm_sampling codedlm_state
  TEST_DEPENDS codedlm_fakes codedlm_log codedlm_protocol)

# Under the sanitizers, its tests take four minutes together.
codedlm_shard_test(scheduling_test 8)
