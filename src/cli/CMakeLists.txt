find_package(CLI11 REQUIRED)

# One source file per command; each registers itself (see command.h).
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(codedlm ${sources})
set_target_properties(codedlm PROPERTIES UNITY_BUILD ON)  # Compiles the header-only CLI11 once.
target_link_libraries(codedlm PRIVATE CLI11::CLI11)
foreach(module IN LISTS CODEDLM_MODULES)
  cmake_path(GET module FILENAME name)
  if(NOT module MATCHES "^(cli|testing)")
    target_link_libraries(codedlm PRIVATE codedlm_${name})
  endif()
endforeach()
