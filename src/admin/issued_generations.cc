#include "admin/issued_generations.h"

namespace codedlm::admin {
namespace {

station::NodeName ReadListedNodeName(const Json& entry) {
  return {entry.at("role") == "device" ? net::NodeRole::kDevice : net::NodeRole::kCoordinator,
          entry.at("id")};
}

}  // namespace

uint32_t GetIssuedGeneration(const Json& boards, const station::NodeName& node) {
  for (const Json& entry : boards.at("nodes")) {
    if (ReadListedNodeName(entry) != node) continue;
    return entry.value("issued_generation", entry.at("generation").get<uint32_t>());
  }
  return 0;
}

Status ReportIssuedGenerations(client::StationClient& client,
                               const station::StationDirectory& directory, Json& boards) {
  for (Json& entry : boards.at("nodes")) {
    if (!entry.contains("issued_generation")) continue;
    const station::NodeName node = ReadListedNodeName(entry);
    CODEDLM_ASSIGN_OR_RETURN(const uint32_t generation, directory.ReadIssuedGeneration(node));
    if (generation <= entry.at("issued_generation").get<uint32_t>()) continue;
    const Json body = {{std::string(net::GetRoleName(node.role)), node.id},
                       {"generation", generation}};
    CODEDLM_RETURN_IF_ERROR(
        client.FetchJson({"POST", "/v1/boards/generations", {}, FormatJson(body)}).GetStatus());
    entry["issued_generation"] = generation;
  }
  return {};
}

}  // namespace codedlm::admin
