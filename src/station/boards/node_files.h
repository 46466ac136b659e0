#pragma once

#include <filesystem>
#include <string>

#include "station/boards/enrollment.pb.h"
#include "station/station_directory.h"

namespace codedlm::station {

// As PEM. Only a coordinator has an HTTPS chain.
struct NodeCertificates {
  std::string certificate;
  std::string https_chain;
};

// Returns the files of `node` for `record`. `coordinator_directory`, which is that of any
// coordinator of a cooperative's station, has the CAs and the secrets.
Result<proto::NodeFiles> MakeNodeFiles(const std::filesystem::path& coordinator_directory,
                                       const SpecRecord& record, const NodeName& node,
                                       const NodeCertificates& certificates);

std::string ComputeFilesDigest(const proto::NodeFiles& files);

// Certifies the key of `board_certificate` as `node`, with the operator's CA keys.
Result<NodeCertificates> CertifyBoard(const StationDirectory& station, const NodeName& node,
                                      uint32_t generation, const X509& board_certificate,
                                      const std::string& serial);

}  // namespace codedlm::station
