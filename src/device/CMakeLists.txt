codedlm_add_module(device
  DEPENDS codedlm_coding codedlm_disk_cache codedlm_kernels codedlm_model codedlm_net
          codedlm_protocol codedlm_station
  TEST_DEPENDS codedlm_device_fixtures codedlm_fakes)
