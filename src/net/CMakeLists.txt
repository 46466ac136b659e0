find_package(Boost 1.81 CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
codedlm_add_module(net DEPENDS Boost::headers OpenSSL::SSL TEST_DEPENDS codedlm_fakes codedlm_tls)
