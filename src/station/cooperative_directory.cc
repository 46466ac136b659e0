#include "station/cooperative_directory.h"

#include "base/file.h"
#include "station/config_parser.h"
#include "station/cooperative_certificates.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;

std::string FormatJoinFile(const X509& root) {
  return fmt::format(
      "# Copy this file to /etc/codedlm/join.toml in the boards' image. It holds no secret.\n"
      "version = {}\n"
      "# Hosts to ask in addition to those that announce themselves, such as [\"192.168.1.10\"].\n"
      "addresses = []\n"
      "root_certificate = '''\n{}'''\n",
      kConfigVersion, FormatCertificate(root));
}

}  // namespace

CooperativeDirectory::CooperativeDirectory(const fs::path& path)
    : path_((fs::weakly_canonical(fs::absolute(path)) / "").parent_path()) {}

Result<CooperativeDirectory> CooperativeDirectory::Create(const fs::path& path,
                                                          const CooperativeOptions& options) {
  const CooperativeDirectory directory(path);
  // Only an interrupted call leaves this file, and nothing has used the keys beside it.
  const fs::path pending_root_file = directory.GetRootCaFile().string() + ".pending";
  for (const fs::path& file :
       {directory.GetRootCaFile(), directory.GetRootKeyFile(), directory.GetSigningKeyFile()}) {
    if (fs::exists(file) && (file == directory.GetRootCaFile() || !fs::exists(pending_root_file))) {
      return MakeError(StatusCode::kConflict, "{} already exists; choose another directory",
                       file.string());
    }
  }
  CODEDLM_ASSIGN_OR_RETURN(const CertifiedKey root,
                           CreateRootAuthority(options.name, options.permitted_names));
  const net::OpenSslPointer<EVP_PKEY> signing_key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  CODEDLM_CHECK(signing_key != nullptr);
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(directory.GetRootKeyFile().parent_path()));
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory.GetStationsDirectory()));
  CODEDLM_RETURN_IF_ERROR(WriteCertificate(*root.certificate, pending_root_file));
  CODEDLM_RETURN_IF_ERROR(WritePrivateKey(*root.key, directory.GetRootKeyFile()));
  CODEDLM_RETURN_IF_ERROR(WritePrivateKey(*signing_key, directory.GetSigningKeyFile()));
  CODEDLM_RETURN_IF_ERROR(WritePublicKey(*signing_key, directory.GetPublicKeyFile()));
  CODEDLM_RETURN_IF_ERROR(
      WriteFileAtomically(directory.GetJoinFile(), {ViewBytes(FormatJoinFile(*root.certificate))}));
  // The root comes last, so a directory that has it is complete.
  CODEDLM_RETURN_IF_ERROR(RenameDurably(pending_root_file, directory.GetRootCaFile()));
  return directory;
}

Result<CooperativeDirectory> CooperativeDirectory::Open(const fs::path& path) {
  const CooperativeDirectory directory(path);
  if (fs::exists(directory.GetRootCaFile())) return directory;
  return MakeError(StatusCode::kNotFound,
                   "{} does not exist: expected a directory made by codedlm cooperative init",
                   directory.GetRootCaFile().string());
}

std::optional<CooperativeDirectory> CooperativeDirectory::FindForStation(
    const StationDirectory& station) {
  const fs::path parent = station.GetPath().parent_path();
  const Result<CooperativeDirectory> directory = Open(parent.parent_path());
  if (!directory.IsOk() || directory->GetStationsDirectory() != parent) return std::nullopt;
  return *directory;
}

fs::path CooperativeDirectory::GetPublicKeyFile() const { return path_ / kCooperativeKeyFileName; }
fs::path CooperativeDirectory::GetRegistryFile() const { return path_ / kRegistryFileName; }

std::map<std::string, StationDirectory> CooperativeDirectory::ListStations() const {
  std::map<std::string, StationDirectory> stations;
  for (const fs::directory_entry& entry : fs::directory_iterator(GetStationsDirectory())) {
    const StationDirectory station(entry.path());
    if (station.HasStation()) stations.emplace(entry.path().filename(), station);
  }
  return stations;
}

Status CooperativeDirectory::CheckHostPermitted(const std::string& host) const {
  CODEDLM_ASSIGN_OR_RETURN(const CertifiedKey root, ReadRoot());
  const CertifiedKey trial_authority = CreateAuthority(net::NodeRole::kCoordinator);
  return IssueHttpsChain(root, trial_authority, *GenerateKey(), host).GetStatus();
}

}  // namespace codedlm::station
