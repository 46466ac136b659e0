codedlm_add_module(pages)

# Appends one PageAsset initializer to `asset_initializers`, and its quoted path to `asset_paths`.
function(embed_asset path file media_type)
  file(READ ${file} content)
  if(NOT IS_ABSOLUTE ${file})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  endif()
  string(APPEND asset_initializers
         "{\"${path}\", \"${media_type}\", R\"asset(${content})asset\"sv},\n")
  set(asset_initializers "${asset_initializers}" PARENT_SCOPE)
  set(asset_paths "${asset_paths}\"${path}\", " PARENT_SCOPE)
endfunction()

embed_asset(/ chat.html text/html)
embed_asset(/station station.html text/html)
embed_asset(/fleet fleet.html text/html)
embed_asset(/assets/chat.css chat.css text/css)
embed_asset(/assets/style.css style.css text/css)
embed_asset(/assets/icon.svg icon.svg image/svg+xml)
file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.js)
foreach(script IN LISTS scripts)
  embed_asset(/assets/${script} ${script} text/javascript)
endforeach()

# Reads the installed `file` into `content`. A change of the file configures the build again.
macro(read_installed_script file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} content)
endmacro()

read_installed_script(/usr/share/javascript/sax/sax.js)
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/sax.js "const exports = {};\n${content}\nexport default exports;\n")
embed_asset(/assets/sax.js ${CMAKE_CURRENT_BINARY_DIR}/sax.js text/javascript)

# pdf_hooks.js needs the modules of the worker's bundle.
set(pdf_directory ${CMAKE_CURRENT_BINARY_DIR})
read_installed_script(/usr/share/javascript/pdf/build/pdf.js)
file(WRITE ${pdf_directory}/pdf.js "${content}")
read_installed_script(/usr/share/javascript/pdf/build/pdf.worker.js)
string(REPLACE "var __webpack_module_cache__ =" "var __webpack_module_cache__ = globalThis.pdfjsWorkerModules ="
       patched_content "${content}")
if(patched_content STREQUAL content OR NOT content MATCHES "pdfjsVersion = '2\\.14\\.")
  message(FATAL_ERROR "pdf_hooks.js needs version 2.14 of libjs-pdf")
endif()
file(WRITE ${pdf_directory}/pdf.worker.js "${patched_content}")

# A page takes PDF.js from any coordinator, and the browser checks it against these digests.
set(pdf_scripts pdf.js pdf.worker.js)
foreach(script IN LISTS pdf_scripts)
  execute_process(COMMAND openssl dgst -sha256 -binary ${pdf_directory}/${script}
                  COMMAND openssl base64 -A
                  OUTPUT_VARIABLE digest OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  string(APPEND pdf_script_entries "[\"/vendor/${script}\", \"sha256-${digest}\"], ")
  string(APPEND script_hash_sources " 'sha256-${digest}'")
endforeach()
file(CONFIGURE OUTPUT pdf_scripts.js CONTENT "export const PDF_SCRIPTS = [@pdf_script_entries@];" @ONLY)
embed_asset(/assets/pdf_scripts.js ${CMAKE_CURRENT_BINARY_DIR}/pdf_scripts.js text/javascript)

string(SHA256 asset_digest "${asset_initializers}")
configure_file(service_worker.js.in service_worker.js @ONLY)
embed_asset(/service_worker.js ${CMAKE_CURRENT_BINARY_DIR}/service_worker.js text/javascript)
# These follow the service worker's list, so a browser loads them only to read a PDF.
foreach(script IN LISTS pdf_scripts)
  embed_asset(/vendor/${script} ${pdf_directory}/${script} text/javascript)
endforeach()

configure_file(page_assets.cc.in ${PROJECT_BINARY_DIR}/generated/page_assets.cc @ONLY)
target_sources(codedlm_pages PRIVATE ${PROJECT_BINARY_DIR}/generated/page_assets.cc)
