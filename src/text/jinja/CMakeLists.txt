codedlm_add_module(jinja DEPENDS PkgConfig::utf8proc)
