# The libraries that a package links statically. Their binary interfaces change between Debian
# releases.

option(CODEDLM_STATIC_LIBRARIES "Link all but libc, libstdc++ and OpenSSL statically" OFF)

find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
set(Protobuf_USE_STATIC_LIBS ${CODEDLM_STATIC_LIBRARIES})
block()
  if(CODEDLM_STATIC_LIBRARIES)
    set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
  endif()
  pkg_check_modules(pcre2 REQUIRED IMPORTED_TARGET libpcre2-8)
  pkg_check_modules(sqlite3 REQUIRED IMPORTED_TARGET sqlite3)
  pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET libutf8proc)
endblock()

if(CODEDLM_STATIC_LIBRARIES)
  # Debian has no archives of these three. Their header-only forms compile more slowly.
  add_library(codedlm::fmt ALIAS fmt::fmt-header-only)
  add_library(codedlm::spdlog ALIAS spdlog::spdlog_header_only)
  add_library(codedlm::toml INTERFACE IMPORTED)
else()
  add_library(codedlm::fmt ALIAS fmt::fmt)
  add_library(codedlm::spdlog ALIAS spdlog::spdlog)
  add_library(codedlm::toml ALIAS tomlplusplus::tomlplusplus)
endif()
