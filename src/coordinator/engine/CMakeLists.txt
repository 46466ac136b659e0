codedlm_add_module(engine
  DEPENDS codedlm_cache codedlm_coding codedlm_defaults codedlm_generator codedlm_kernels
          codedlm_model codedlm_protocol codedlm_provisioning codedlm_rounds codedlm_sampling
  TEST_DEPENDS codedlm_bit_flips codedlm_device codedlm_disk_cache codedlm_fakes codedlm_faulty_device)

codedlm_shard_test(engine_test 4)

# Blocks differ between the arithmetic versions, and the run above has version 2.
codedlm_shard_test(engine_test_version_1 4
  COMMAND engine_test
          --gtest_filter=*Cache*:*Resident*:*Damaged*:*Integrity*:*Sketch*:*Spreading*:*Reuse*:*Memory*
  ENVIRONMENT CODEDLM_TEST_ARITHMETIC_VERSION_1=1)
