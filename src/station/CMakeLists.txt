codedlm_add_module(station
  DEPENDS codedlm_coding codedlm_cooperative codedlm_defaults codedlm_multicast codedlm_net
          codedlm_protocol codedlm::toml
  TEST_DEPENDS codedlm_tls)
