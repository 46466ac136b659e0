#include "station/boards/node_files.h"

#include <map>

#include "base/file.h"
#include "station/certificates.h"
#include "station/config_parser.h"

namespace codedlm::station {

Result<proto::NodeFiles> MakeNodeFiles(const std::filesystem::path& coordinator_directory,
                                       const SpecRecord& record, const NodeName& node,
                                       const NodeCertificates& certificates) {
  const bool is_coordinator = node.role == net::NodeRole::kCoordinator;
  const StationDirectory source(coordinator_directory);
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, ParseSpecText(record.content.station_toml));
  std::map<std::string, std::string> contents;  // By name.
  if (is_coordinator) contents = FormatSpecFiles(record);
  contents[kCertificateFileName] = certificates.certificate;
  if (is_coordinator) contents[kHttpsChainFileName] = certificates.https_chain;
  CODEDLM_ASSIGN_OR_RETURN(contents[source.GetConfigFile(node).filename()],
                           source.FormatNodeConfig(spec, node));
  for (const auto& entry : std::filesystem::directory_iterator(coordinator_directory)) {
    const std::string name = entry.path().filename();
    const bool is_shared = is_coordinator
                               ? !name.starts_with(kKeyFileName) && !name.starts_with('.')
                               : name == kCoordinatorCaFileName;
    if (!is_shared || !entry.is_regular_file()) continue;
    CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(entry.path()));
    contents.emplace(name, ViewText(content));
  }
  proto::NodeFiles files;
  files.set_is_coordinator(is_coordinator);
  for (const auto& [name, content] : contents) {
    proto::NodeFiles::File& file = *files.add_files();
    file.set_name(name);
    file.set_content(content);
  }
  return files;
}

std::string ComputeFilesDigest(const proto::NodeFiles& files) {
  return FormatHex(ComputeDigest(ViewBytes(files.SerializeAsString())));
}

Result<NodeCertificates> CertifyBoard(const StationDirectory& station, const NodeName& node,
                                      uint32_t generation, const X509& board_certificate,
                                      const std::string& serial) {
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, station.ReadEnrolledSpec());
  CODEDLM_RETURN_IF_ERROR(station.CheckNodeExists(spec, node));
  CODEDLM_ASSIGN_OR_RETURN(const CertifiedKey authority, station.ReadAuthority(node.role));
  const bool is_coordinator = node.role == net::NodeRole::kCoordinator;
  const std::string host = is_coordinator ? spec.coordinators[node.id].host : "";
  EVP_PKEY& key = *X509_get0_pubkey(&board_certificate);
  NodeCertificates certificates{FormatCertificate(
      *CertifyNodeKey(authority, key, node.role, {node.id, generation}, host, serial))};
  if (is_coordinator) {
    CODEDLM_ASSIGN_OR_RETURN(certificates.https_chain, station.CertifyHttpsKey(key, host));
  }
  return certificates;
}

}  // namespace codedlm::station
