codedlm_add_module(cooperative DEPENDS codedlm_net PkgConfig::utf8proc)
