add_library(qemu_tracer MODULE qemu_tracer.cc)
set_target_properties(qemu_tracer PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
