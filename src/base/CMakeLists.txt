find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)
codedlm_add_module(base
  DEPENDS codedlm::fmt codedlm::spdlog nlohmann_json::nlohmann_json OpenSSL::Crypto
          Threads::Threads)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS CODEDLM_VERSION="${PROJECT_VERSION}")
# A sanitizer must see every allocation.
if(CODEDLM_SANITIZERS)
  set_property(SOURCE allocation_cache.cc allocation_cache_test.cc PROPERTY HEADER_FILE_ONLY ON)
endif()
