codedlm_add_module(engine DEPENDS codedlm_cache codedlm_provisioning
                   TEST_DEPENDS codedlm_bit_flips codedlm_device_fixtures codedlm_faulty_device codedlm_simulation)
