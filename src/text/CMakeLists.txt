codedlm_add_module(text DEPENDS codedlm_schema codedlm_jinja PkgConfig::pcre2)
