#pragma once

#include <string>
#include <vector>

#include "base/json.h"

// These functions read a body of GET /v1/status.

namespace codedlm::admin {

struct StatusNode {
  bool operator==(const StatusNode&) const = default;
  std::string GetName() const;  // Such as "device 3".
  const char* GetListName() const { return is_coordinator ? "coordinators" : "devices"; }
  const Json& GetEntry(const Json& status) const { return status.at(GetListName()).at(id); }
  std::string GetState(const Json& status) const { return GetEntry(status).at("state"); }
  // A device of another protocol is unavailable, but in contact.
  bool IsInContact(const Json& status) const;
  // Whether a device takes part in rounds, or a coordinator can own requests.
  bool IsServing(const Json& status) const;
  // Whether a coordinator only lacks the store because its program is too old for it. A problem of
  // its etcd member would replace that reason.
  bool NeedsUpgrade(const Json& status) const;
  // IsServing can be true for a drained coordinator.
  bool IsDrained(const Json& status) const;

  bool is_coordinator = false;
  size_t id = 0;
};

using StatusNodes = std::vector<StatusNode>;

// Returns the coordinators by id, and then the devices.
StatusNodes ListStatusNodes(const Json& status);
// Returns the nodes that stop when the board of `node` is switched off, in that order.
StatusNodes ListBoardNodes(const Json& status, StatusNode node);
std::string JoinNodeNames(const StatusNodes& nodes);

// Returns why answers could pause, or requests be refused, if all of `nodes` stopped now; empty if
// the station would continue.
std::string FindRestartObstacle(const Json& status, const StatusNodes& nodes);
// The part of FindRestartObstacle that concerns the store.
std::string FindStoreObstacle(const Json& status, size_t coordinator_id);

}  // namespace codedlm::admin
