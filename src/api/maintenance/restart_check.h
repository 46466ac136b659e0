#pragma once

#include <string>
#include <vector>

#include "base/json.h"

// These functions read a body of GET /v1/status, also one from version 0.1.0.

namespace codedlm::api {

struct StatusNode {
  bool operator==(const StatusNode&) const = default;
  std::string GetName() const;  // Such as "device 3".
  const char* GetListName() const { return is_coordinator ? "coordinators" : "devices"; }
  const Json& GetEntry(const Json& status) const { return status.at(GetListName()).at(id); }

  bool is_coordinator = false;
  size_t id = 0;
};

// Returns the coordinators by id, and then the devices.
std::vector<StatusNode> ListStatusNodes(const Json& status);

// Returns why answers could pause if `node` stopped now; empty if they would continue.
std::string FindRestartObstacle(const Json& status, StatusNode node);
// The part of FindRestartObstacle that concerns the store.
std::string FindStoreObstacle(const Json& status, size_t coordinator_id);

}  // namespace codedlm::api
