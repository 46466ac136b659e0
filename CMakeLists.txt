cmake_minimum_required(VERSION 3.25)
project(codedlm VERSION 0.6.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(CODEDLM_BUILD_TESTS "Build the unit tests and benchmarks" ON)
set(CODEDLM_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
option(CODEDLM_WARNINGS_AS_ERRORS "Fail the build on a compiler warning, as ./test does" OFF)

add_compile_options(-Wall -Wextra -Wshadow $<$<BOOL:${CODEDLM_WARNINGS_AS_ERRORS}>:-Werror>
                    -Wno-missing-field-initializers)
# g++ 12 reports false positives for these inside libstdc++ at -O3 (GCC bugs 105329 and 105593).
add_compile_options(
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized;-Wno-psabi>")
if(CODEDLM_SANITIZERS)
  add_compile_options(-fsanitize=${CODEDLM_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -g1)
  add_link_options(-fsanitize=${CODEDLM_SANITIZERS})
endif()

include(cmake/libraries.cmake)
include(cmake/modules.cmake)
# Other inlining gives other false positives, and CI compiles neither of these configurations.
if(CODEDLM_STATIC_LIBRARIES OR
   (CMAKE_COMPILER_IS_GNUCXX AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 13))
  add_compile_options(-Wno-error)
endif()

# The modules, from the lowest layer to the highest. A module can depend only on earlier ones.
set(modules
  base
  kernels
  schema
  text/jinja text
  answer
  sampling
  request
  model model/import
  reference_stream
  coding
  protocol
  net net/http net/multicast
  disk_cache
  store
  cooperative
  api/pages library
  station/defaults station station/boards
  launcher
  device
  coordinator/generator coordinator/rounds coordinator/cache coordinator/control/state
    coordinator/control/heartbeats coordinator/control/audit coordinator/control/scheduling
    coordinator/control/log
    coordinator/provisioning coordinator/engine coordinator/fleet coordinator/health
    coordinator/remediation coordinator/models coordinator/registry coordinator/self_check
    coordinator/sizing
  batch
  client
  admin
  api
  proxy
  coordinator_node
  cli
  testing/bit_flips testing/fakes testing/faulty_device testing/device_fixtures testing/emulator
    testing/faulty_coordinator testing/qemu_tracer testing/simulator
    testing/store_simulator testing/tls)
foreach(module IN LISTS modules)
  add_subdirectory(src/${module})
endforeach()
if(CODEDLM_BUILD_TESTS)
  codedlm_check_headers()
endif()

include(cmake/packaging.cmake)
