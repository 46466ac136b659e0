find_package(nlohmann_json REQUIRED)
codedlm_add_module(text DEPENDS codedlm_grammar codedlm_jinja nlohmann_json::nlohmann_json PkgConfig::pcre2)
