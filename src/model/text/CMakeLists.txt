find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(pcre2 REQUIRED IMPORTED_TARGET GLOBAL libpcre2-8)
codedlm_add_module(text DEPENDS codedlm_grammar codedlm_jinja nlohmann_json::nlohmann_json PkgConfig::pcre2)
