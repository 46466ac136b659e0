codedlm_add_module(device_fixtures
  DEPENDS codedlm_coding codedlm_device codedlm_fakes codedlm_faulty_device codedlm_model
          codedlm_protocol codedlm_provisioning)
