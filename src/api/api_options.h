#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/digest.h"
#include "coordinator/health/health_summary.h"
#include "coordinator/models/model_catalog.h"
#include "model/model_config.h"
#include "station/config.h"

namespace codedlm {

class ModelChanger;
class RegistryReplica;

struct ApiOptions {
  CoordinatorConfig config;
  RegistryReplica* registry = nullptr;  // Null outside a cooperative.
  // Both outlive the server.
  const ModelCatalog* models = nullptr;
  ModelChanger* model_changer = nullptr;
  // Holds the files that this coordinator's accusations name.
  std::filesystem::path evidence_directory;
  // Returns an error, with the numbers, if the station's memory cannot hold such a model.
  std::function<Status(const ModelConfig&)> check_model_fit;
  // As EtcdStore::AcceptLoss.
  std::function<Result<std::string>()> accept_store_loss;
  // As HealthExchange::ListMembers.
  std::function<std::vector<FleetMember>()> list_fleet_members;
};

}  // namespace codedlm
