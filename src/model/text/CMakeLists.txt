codedlm_add_module(text DEPENDS codedlm_grammar codedlm_jinja PkgConfig::pcre2)
