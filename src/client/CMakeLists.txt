codedlm_add_module(client DEPENDS codedlm_cooperative codedlm_http codedlm_station
                   TEST_DEPENDS codedlm_net)
