codedlm_add_module(grammar DEPENDS PkgConfig::utf8proc)
