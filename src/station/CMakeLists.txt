find_package(nlohmann_json REQUIRED)
codedlm_add_module(station
  DEPENDS codedlm_coding codedlm_cooperative codedlm_multicast nlohmann_json::nlohmann_json codedlm::toml
  TEST_DEPENDS codedlm_tls)
