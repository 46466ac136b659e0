#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/check_gate.h"
#include "base/digest.h"
#include "coordinator/health/health_summary.h"
#include "coordinator/models/model_catalog.h"
#include "model/model_config.h"
#include "station/config.h"

namespace codedlm::coordinator {
class ModelChanger;
class RegistryReplica;
}  // namespace codedlm::coordinator

namespace codedlm::library {
class LibraryReplica;
}  // namespace codedlm::library

namespace codedlm::api {

struct ContinuationSigner;

struct ApiOptions {
  station::CoordinatorConfig config;
  coordinator::RegistryReplica* registry = nullptr;  // Null outside a cooperative.
  library::LibraryReplica* library = nullptr;        // Null outside a cooperative.
  // Both outlive the server.
  const coordinator::ModelCatalog* models = nullptr;
  coordinator::ModelChanger* model_changer = nullptr;
  // Holds the files that this coordinator's accusations name.
  std::filesystem::path evidence_directory;
  // As EvidenceReplicator::RecheckFile.
  std::function<void(const std::string& name)> recheck_evidence;
  // Returns an error, with the numbers, if the station's memory cannot hold such a model.
  std::function<Status(const model::ModelConfig&)> check_model_fit;
  // Returns why this coordinator could not start with such a coordinator.toml.
  std::function<Status(const std::string& text)> check_config;
  // As SpecReplica::IsAdministratorKey. ApiServer sets it.
  std::function<bool(std::string_view key)> is_administrator_key;
  // As EtcdStore::CheckWitnesses.
  std::function<Status(uint32_t required_count, uint32_t excluded_slots)> check_store_witnesses =
      [](uint32_t, uint32_t) { return Status(); };
  // As EtcdStore::IdentifyLoss.
  std::function<Result<int64_t>()> identify_store_loss;
  // As EtcdStore::AcceptLoss.
  std::function<Result<std::string>()> accept_store_loss;
  // As EtcdStore::IsReplaced.
  std::function<bool(uint32_t id, uint32_t generation)> is_coordinator_replaced;
  // As HealthExchange::ListMembers.
  std::function<std::vector<coordinator::FleetMember>()> list_fleet_members;
  // Null if the station has no peers, or keeps its prompts.
  std::shared_ptr<const ContinuationSigner> continuation_signer;
  // Returns the coordinator CA, as PEM, of the present peer with this name, or an empty string.
  std::function<std::string(const std::string& name)> find_station_authority =
      [](const std::string&) { return std::string(); };
  std::string coordinator_authority;  // The coordinator CA, as PEM, for receipts.
  CheckGate gate = RunUnchecked;      // For the text of answers.
};

}  // namespace codedlm::api
