find_package(nlohmann_json REQUIRED)
codedlm_add_module(grammar DEPENDS codedlm_base nlohmann_json::nlohmann_json PkgConfig::utf8proc)
