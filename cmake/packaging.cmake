# Installation and the two Debian packages. packaging/build-packages drives this.

if(NOT TARGET codedlm OR NOT TARGET codedlm-faulty-device)
  return()
endif()

set(packaging_directory ${PROJECT_SOURCE_DIR}/packaging)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME main)
install(TARGETS codedlm DESTINATION bin)
install(TARGETS codedlm-faulty-device DESTINATION bin COMPONENT faulty)
install(PROGRAMS ${packaging_directory}/codedlm-install-node ${packaging_directory}/codedlm-tune-board
        DESTINATION sbin)
file(GLOB units CONFIGURE_DEPENDS ${packaging_directory}/*.service ${packaging_directory}/*.path)
install(FILES ${units} DESTINATION lib/systemd/system)
install(FILES ${packaging_directory}/60-codedlm.conf DESTINATION lib/sysctl.d)
install(FILES ${packaging_directory}/codedlm-modules.conf DESTINATION lib/modules-load.d)
install(FILES ${packaging_directory}/prometheus/alerts.yml DESTINATION share/codedlm)
install(DIRECTORY docs/ DESTINATION share/doc/codedlm/docs)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/codedlm OPTIONAL)
foreach(library IN ITEMS fmt pcre2 protobuf spdlog sqlite3 tomlplusplus utf8proc)
  file(REAL_PATH /usr/share/doc/lib${library}-dev/copyright license_file)
  install(FILES ${license_file} DESTINATION share/doc/codedlm/licenses RENAME ${library})
endforeach()
install(FILES /usr/share/doc/libjs-pdf/copyright DESTINATION share/doc/codedlm/licenses RENAME pdf.js)
install(FILES /usr/share/doc/libjs-sax/copyright DESTINATION share/doc/codedlm/licenses RENAME sax.js)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "codedlm maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Verified language model inference on erasure-coded boards")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Runs one language model over small computers that may fail, stall or lie,
and returns only tokens that match a single-machine reference bit for bit.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEB_COMPONENT_INSTALL ON)

set(CPACK_DEBIAN_FAULTY_PACKAGE_NAME codedlm-faulty-device)
set(CPACK_DEBIAN_FAULTY_DESCRIPTION "A codedlm device that lies or stalls on request, for tests.")

set(CPACK_DEBIAN_MAIN_PACKAGE_NAME codedlm)
set(CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_EXTRA
    ${packaging_directory}/debian/postinst ${packaging_directory}/debian/prerm
    ${packaging_directory}/debian/postrm)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
# Only coordinators run etcd. Early releases of 3.4 cannot force a new cluster after a learner.
set(CPACK_DEBIAN_MAIN_PACKAGE_RECOMMENDS "etcd-server (>= 3.4.23), ethtool")
# Only `codedlm library add` reads PDF and DOCX files, on the operator's machine.
set(CPACK_DEBIAN_MAIN_PACKAGE_SUGGESTS "nodejs (>= 18)")
if(CMAKE_CROSSCOMPILING)
  # dpkg-shlibdeps knows only the host's packages, so the caller passes the dependencies.
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE arm64)
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
include(CPack)
