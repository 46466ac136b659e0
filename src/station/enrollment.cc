#include "station/enrollment.h"

#include "coding/code.h"

namespace codedlm::station {
namespace {

std::string GetPackagedDirectory(std::string_view name) {
  return fmt::format("{}/{}", kPackagedStateDirectory, name);
}

std::string DescribeInstallation(std::string_view node_name) {
  return fmt::format("Copy {0} to its board, and run there: sudo codedlm-install-node {0}\n",
                     node_name);
}

}  // namespace

Result<std::string> InitializeStation(const StationDirectory& directory, InitOptions options) {
  if (directory.HasStation()) {
    return MakeError(StatusCode::kConflict,
                     "{} already exists; edit it and run `codedlm enroll`, or choose another "
                     "directory",
                     directory.GetSpecFile().string());
  }
  StationSpec& spec = options.spec;
  CODEDLM_RETURN_IF_ERROR(
      coding::Code::Create(spec.device_count, spec.data_shard_count, spec.max_faulty_count)
          .GetStatus());
  spec.coordinator_options = toml::table{{"data_directory", GetPackagedDirectory("coordinator")},
                                         {"model_directory", GetPackagedDirectory("model")}};
  for (const CoordinatorAddress& address : spec.coordinators) {
    // This socket accepts IPv4 connections too.
    if (address.host.find(':') != std::string::npos) {
      spec.coordinator_options.insert("listen_address", "::");
    }
  }
  spec.device_options = toml::table{{"data_directory", GetPackagedDirectory("device")}};
  CODEDLM_RETURN_IF_ERROR(
      ApplyOptionAssignments(options.coordinator_options, spec.coordinator_options));
  CODEDLM_RETURN_IF_ERROR(ApplyOptionAssignments(options.device_options, spec.device_options));
  CODEDLM_RETURN_IF_ERROR(directory.WriteSpec(spec));
  CODEDLM_ASSIGN_OR_RETURN(const std::string report, EnrollNodes(directory, std::nullopt));
  if (directory.CheckCooperativeMembership().IsOk()) {
    return fmt::format(
        "Created a station of {} boards, with the administrator's API key in {}.\n"
        "Start the blank boards, and run on their LAN: codedlm station setup --directory {} "
        "--coordinator-boards SERIAL,...\n"
        "If the cooperative has other stations, tell them with: codedlm cooperative sync\n",
        spec.ListBoards().size(), directory.GetApiKeyFile().string(), directory.GetPath().string());
  }
  return fmt::format(
      "{}Clients need the API key in {} and the CA certificate {}.\n"
      "Back up {}, and keep it off the boards: it can enrol any node.\n",
      report, directory.GetApiKeyFile().string(),
      directory.GetCaFile(net::NodeRole::kCoordinator).string(), directory.GetPath().string());
}

Result<std::string> EnrollNodes(const StationDirectory& directory, std::optional<NodeName> node) {
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, directory.ReadSpec());
  if (node) CODEDLM_RETURN_IF_ERROR(directory.CheckNodeExists(spec, *node));
  CODEDLM_ASSIGN_OR_RETURN(const SpecRecord record, directory.RecordEdits());
  std::string report;
  for (const NodeName& name : node ? std::vector{*node} : spec.ListNodes()) {
    CODEDLM_ASSIGN_OR_RETURN(const uint32_t generation, directory.EnrollNode(record, name));
    report += fmt::format("Wrote {} (generation {}).\n", directory.GetNodeDirectory(name).string(),
                          generation);
    if (const NodeName board = spec.GetBoard(name); board.role != name.role) {
      report +=
          fmt::format("{} runs on the board of {}.\n", FormatNodeName(name), FormatNodeName(board));
    }
  }
  return report + DescribeInstallation(node ? FormatNodeName(*node) : "NODE_DIRECTORY");
}

Result<std::string> EnrollReplacement(const StationDirectory& directory, const NodeName& node,
                                      uint32_t stored_generation) {
  CODEDLM_ASSIGN_OR_RETURN(const SpecRecord record, directory.ReadRecord());
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, directory.ReadEnrolledSpec());
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t generation,
                           directory.ReplaceNode(record, node, stored_generation));
  const std::string consequence =
      node.role == net::NodeRole::kDevice
          ? "When the new board connects, the old one is revoked and the slot's exclusion ends."
          : fmt::format(
                "Give the new board the host {}, and erase the old one: its key stays valid.",
                spec.coordinators[node.id].host);
  return fmt::format("Wrote {} (generation {}).\n{}{}\n", directory.GetNodeDirectory(node).string(),
                     generation, DescribeInstallation(FormatNodeName(node)), consequence);
}

}  // namespace codedlm::station
