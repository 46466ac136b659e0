codedlm_add_module(cooperative DEPENDS codedlm_base codedlm_net codedlm_text PkgConfig::utf8proc)
