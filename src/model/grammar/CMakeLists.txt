find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)
codedlm_add_module(grammar DEPENDS codedlm_base nlohmann_json::nlohmann_json PkgConfig::utf8proc)
