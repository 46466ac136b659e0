#pragma once

#include <functional>
#include <optional>
#include <string>

#include "coordinator/control/state/write_queue.h"

namespace codedlm::coordinator {

// Returns an error if the mirror no longer shows the API key of a write's caller as valid. It is
// null for a write of the station itself.
using KeyCheck = std::function<Status()>;

// Returns `mutation` with `check_key` before each plan. Its transactions require that the station's
// spec, which has the administrator's key, is as the mirror had it at that check.
Mutation RequireValidKey(KeyCheck check_key, Mutation mutation);

// The identity and the precondition of an administrative write.
struct Command {
  // Commands on one resource fence each other. It is stored in a key, so it must not be secret.
  std::string resource;
  // Equal in all attempts of one command. RequestLog generates it if it is empty.
  std::string id;
  // The command fails with kConflict if another one on `resource` was committed after this
  // revision of the store.
  std::optional<store::Revision> expected_revision;
  // Used without `expected_revision`: no transaction starts once it returns false.
  std::function<bool()> is_client_connected = [] { return true; };
  // Applies as in RequireValidKey, unless the command is already committed.
  KeyCheck check_key = [] { return Status(); };
};

// Returns `mutation` with a conditional write of the resource's CommandRecord in the same
// transaction. That record is also written if `mutation` changes nothing or fails, so no earlier
// command can be applied afterwards. `mutation` is applied at most once and need not be idempotent.
// It may have at most kMaxMutationOperations - 2 conditions, and as many writes.
Mutation MakeCommandMutation(Command command, Mutation mutation);

}  // namespace codedlm::coordinator
