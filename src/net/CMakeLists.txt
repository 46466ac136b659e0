find_package(Boost 1.81 CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(gcrypt REQUIRED IMPORTED_TARGET GLOBAL libgcrypt)
codedlm_add_module(net
  DEPENDS codedlm_kernels Boost::headers OpenSSL::SSL PkgConfig::gcrypt TEST_DEPENDS codedlm_fakes codedlm_tls)
