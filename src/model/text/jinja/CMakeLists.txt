codedlm_add_module(jinja DEPENDS codedlm_base PkgConfig::utf8proc)
