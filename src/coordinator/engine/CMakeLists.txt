codedlm_add_module(engine
  DEPENDS codedlm_cache codedlm_coding codedlm_defaults codedlm_generator codedlm_kernels
          codedlm_model codedlm_protocol codedlm_provisioning codedlm_rounds codedlm_sampling
  TEST_DEPENDS codedlm_bit_flips codedlm_device codedlm_fakes codedlm_faulty_device)

codedlm_shard_test(engine_test 4)
