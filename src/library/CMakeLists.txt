codedlm_add_module(library
  DEPENDS codedlm_cooperative codedlm_net codedlm_pages PkgConfig::sqlite3 PkgConfig::utf8proc
  TEST_DEPENDS codedlm_fakes)
