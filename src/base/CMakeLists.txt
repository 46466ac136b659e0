find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)
codedlm_add_module(base DEPENDS codedlm::fmt codedlm::spdlog OpenSSL::Crypto Threads::Threads)
set_property(SOURCE version.cc PROPERTY COMPILE_DEFINITIONS CODEDLM_VERSION="${PROJECT_VERSION}")
