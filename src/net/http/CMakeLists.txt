codedlm_add_module(http DEPENDS codedlm_net)
