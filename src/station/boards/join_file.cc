#include "station/boards/join_file.h"

#include "station/certificates.h"
#include "station/config_parser.h"

namespace codedlm::station {

Result<JoinFile> ReadJoinFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ReadTomlFile(path));
  TomlReader reader(table, path);
  JoinFile file;
  std::string root_text;
  ReadVersion(reader);
  reader.ReadStringArray("addresses", kMaxJoinAddressCount, file.addresses);
  if (!std::ranges::all_of(file.addresses, net::IsValidHost)) {
    reader.RejectValue("addresses", "expected DNS names or IP addresses, without ports");
  }
  reader.ReadString("root_certificate", root_text, Presence::kRequired);
  CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  Result<CertificateChain> root = ParseCertificates(root_text);
  CODEDLM_RETURN_IF_ERROR(root.GetStatus().AddContext(path.string() + ": root_certificate"));
  file.root = std::move(root->front());
  return file;
}

}  // namespace codedlm::station
