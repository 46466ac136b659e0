codedlm_add_module(schema DEPENDS PkgConfig::utf8proc)
