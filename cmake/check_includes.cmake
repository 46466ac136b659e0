# Usage: cmake -DDIRECTORY=... -DDEPENDS=... -DTEST_DEPENDS=... -P check_includes.cmake
#
# Fails if a file in DIRECTORY includes a header of a module whose library is not in DEPENDS. Test
# code can also use TEST_DEPENDS.
cmake_minimum_required(VERSION 3.25)

cmake_path(GET DIRECTORY FILENAME name)
file(GLOB files ${DIRECTORY}/*.cc ${DIRECTORY}/*.h)
foreach(file IN LISTS files)
  set(libraries codedlm_base codedlm_${name} ${DEPENDS})
  set(keyword DEPENDS)
  if(file MATCHES "(_(test|benchmark|fuzzer)\\.cc|_fixture\\.h|/test_[a-z_]+\\.h)$")
    list(APPEND libraries ${TEST_DEPENDS})
    set(keyword TEST_DEPENDS)
  endif()
  file(STRINGS ${file} directives REGEX "^#include \"")
  foreach(directive IN LISTS directives)
    string(REGEX MATCH "([a-z0-9_]+)/[^/\"]+\"" match "${directive}")
    if(NOT "codedlm_${CMAKE_MATCH_1}" IN_LIST libraries)
      message(SEND_ERROR "${file}: ${directive} needs codedlm_${CMAKE_MATCH_1} in ${keyword}")
    endif()
  endforeach()
endforeach()
