# Each directory under src/ that has a CMakeLists.txt is one module.

if(CODEDLM_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
endif()

add_custom_target(protobuf_sources)  # Generates them all, and compiles nothing.

# Compiles the .proto files of the current directory into `target`.
function(codedlm_add_protobuf_sources target)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  if(NOT schemas)
    return()
  endif()
  find_package(Protobuf REQUIRED)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(schema IN LISTS schemas)
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND ${Protobuf_PROTOC_EXECUTABLE} -I${PROJECT_SOURCE_DIR}/src
              --cpp_out=${output_directory} ${schema}
      DEPENDS ${schemas})
    list(APPEND generated_sources ${outputs})
  endforeach()
  # Without a target of its own, protoc would wait for every library that `target` links.
  add_custom_target(${target}_protobuf DEPENDS ${generated_sources})
  add_dependencies(protobuf_sources ${target}_protobuf)
  add_dependencies(${target} ${target}_protobuf)
  target_sources(${target} PRIVATE ${generated_sources})
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf-lite)
endfunction()

# codedlm_check_includes(<target> [DEPENDS <library>...] [TEST_DEPENDS <library>...])
#
# Keeps the layers one-way. Each module in DEPENDS must be defined already, and `target` fails to
# build if a file of the current directory includes a header of a module that is not listed.
function(codedlm_check_includes target)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  foreach(library IN LISTS module_DEPENDS)
    if(library MATCHES "^codedlm_" AND NOT TARGET ${library})
      message(FATAL_ERROR "${target} depends on ${library}, which must precede it in the list of "
                          "modules in the top-level CMakeLists.txt")
    endif()
  endforeach()
  file(GLOB files CONFIGURE_DEPENDS *.cc *.h)
  set(script ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
  add_custom_command(
    OUTPUT includes.stamp
    COMMAND ${CMAKE_COMMAND} -DDIRECTORY=${CMAKE_CURRENT_SOURCE_DIR} "-DDEPENDS=${module_DEPENDS}"
            "-DTEST_DEPENDS=${module_TEST_DEPENDS}" -P ${script}
    COMMAND ${CMAKE_COMMAND} -E touch includes.stamp
    DEPENDS ${files} ${script}
    COMMENT "Checking the includes of ${target}"
    VERBATIM)
  add_custom_target(${target}_includes DEPENDS includes.stamp)
  add_dependencies(${target} ${target}_includes)
endfunction()

# A coordinator's self-check needs a read-only GOT, and the digest of the linked file.
function(codedlm_stamp_program target)
  set(script ${PROJECT_SOURCE_DIR}/scripts/stamp-program)
  target_link_options(${target} PRIVATE LINKER:-z,relro,-z,now)
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${script})
  add_custom_command(TARGET ${target} POST_BUILD COMMAND ${script} $<TARGET_FILE:${target}>)
endfunction()

# codedlm_add_module(<name> [DEPENDS <library>...] [TEST_DEPENDS <library>...])
#
# Builds the current directory's sources into the static library codedlm_<name>, all *_test.cc
# files into the test <name>_test, and each *_benchmark.cc file into its own executable. So is each
# *_fuzzer.cc file, if the sanitizers include Clang's fuzzer-no-link.
#
# <name> is the directory's name. DEPENDS lists every module whose headers the library includes,
# except codedlm_base, which all can use. TEST_DEPENDS adds those that only test code includes.
function(codedlm_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
  file(GLOB benchmarks CONFIGURE_DEPENDS *_benchmark.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|_fuzzer|/main)\\.cc$")

  add_library(codedlm_${name} STATIC ${sources})
  set_target_properties(codedlm_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(codedlm_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(codedlm_${name} PUBLIC ${module_DEPENDS})
  if(NOT name STREQUAL "base")
    target_link_libraries(codedlm_${name} PUBLIC codedlm_base)
  endif()
  codedlm_check_includes(codedlm_${name} ${ARGN})
  codedlm_add_protobuf_sources(codedlm_${name})

  if(NOT CODEDLM_BUILD_TESTS)
    return()
  endif()
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE codedlm_${name} ${module_TEST_DEPENDS}
                          GTest::gmock_main)
    # GoogleTest's templates cost more to compile than the tests take to run.
    set_target_properties(${name}_test PROPERTIES UNITY_BUILD ON)
    target_compile_options(${name}_test PRIVATE -Og)
    add_test(NAME ${name}_test COMMAND ${name}_test)
  endif()
  if(CODEDLM_SANITIZERS MATCHES "fuzzer-no-link")
    file(GLOB fuzzers CONFIGURE_DEPENDS *_fuzzer.cc)
    foreach(source IN LISTS fuzzers)
      cmake_path(GET source STEM executable)
      add_executable(${executable} ${source})
      target_link_libraries(${executable} PRIVATE codedlm_${name} ${module_TEST_DEPENDS})
      target_link_options(${executable} PRIVATE -fsanitize=fuzzer)
    endforeach()
  endif()
  foreach(source IN LISTS benchmarks)
    find_package(benchmark REQUIRED)
    cmake_path(GET source STEM executable)
    add_executable(${executable} ${source})
    target_link_libraries(${executable} PRIVATE codedlm_${name} ${module_TEST_DEPENDS}
                          benchmark::benchmark_main)
  endforeach()
endfunction()

# Compiles all headers together. The modules under one top-level directory have one namespace, and
# the linker would silently merge two of their types that have the same name.
function(codedlm_check_headers)
  file(GLOB_RECURSE headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/*.h)
  list(TRANSFORM headers REPLACE ".+" "#include \"\\0\"\n")
  string(CONCAT directives ${headers})
  file(CONFIGURE OUTPUT generated/all_headers.cc CONTENT "${directives}")
  add_library(all_headers OBJECT ${PROJECT_BINARY_DIR}/generated/all_headers.cc)
  target_link_libraries(all_headers PRIVATE codedlm_protocol GTest::gmock)
  target_compile_options(all_headers PRIVATE -O0)
  add_dependencies(all_headers protobuf_sources)
endfunction()

# codedlm_shard_test(<name> <shard count> [COMMAND <argument>...] [ENVIRONMENT <variable>...])
#
# Makes CTest run a test program as <shard count> processes, which share its cases. With COMMAND,
# this adds the test <name>; otherwise it splits the module's test of that name.
function(codedlm_shard_test name shard_count)
  if(NOT CODEDLM_BUILD_TESTS)
    return()
  endif()
  cmake_parse_arguments(PARSE_ARGV 2 test "" "" "COMMAND;ENVIRONMENT")
  if(test_COMMAND)
    add_test(NAME ${name} COMMAND ${test_COMMAND})
  else()
    set(test_COMMAND ${name})
  endif()
  list(APPEND test_ENVIRONMENT GTEST_TOTAL_SHARDS=${shard_count})
  math(EXPR last_shard "${shard_count} - 1")
  foreach(shard RANGE ${last_shard})
    set(shard_name ${name})
    if(shard GREATER 0)
      set(shard_name ${name}_${shard})
      add_test(NAME ${shard_name} COMMAND ${test_COMMAND})
    endif()
    # ./test names a report directory, in which simultaneous shards would choose one file name.
    set_tests_properties(${shard_name} PROPERTIES
      ENVIRONMENT "${test_ENVIRONMENT};GTEST_SHARD_INDEX=${shard}"
      ENVIRONMENT_MODIFICATION "GTEST_OUTPUT=string_append:${shard_name}.xml")
  endforeach()
endfunction()
