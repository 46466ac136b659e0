#include "coordinator/control/state/command.h"

#include <algorithm>
#include <utility>

namespace codedlm::coordinator {
namespace {

Status MakeRevisionConflict(store::Revision expected_revision, store::Revision revision) {
  return MakeError(StatusCode::kConflict,
                   "this call changed nothing, because another command has followed its expected "
                   "revision {} at revision {}; check the current state before you repeat it",
                   expected_revision, revision);
}

// Leaves `transaction` unchanged if it already writes a key of `addition`, which etcd rejects.
void AppendTransaction(const store::Transaction& addition, store::Transaction& transaction) {
  using Put = store::Transaction::Put;
  if (std::ranges::find_first_of(addition.puts, transaction.puts, {}, &Put::key, &Put::key) !=
      addition.puts.end()) {
    return;
  }
  std::ranges::copy(addition.conditions, std::back_inserter(transaction.conditions));
  std::ranges::copy(addition.puts, std::back_inserter(transaction.puts));
  std::ranges::copy(addition.deleted_prefixes, std::back_inserter(transaction.deleted_prefixes));
}

}  // namespace

Mutation RequireValidKey(KeyCheck check_key, Mutation mutation) {
  if (!check_key) return mutation;
  mutation.plan = [check_key = std::move(check_key), plan = std::move(mutation.plan)](
                      const StationState& state,
                      store::Transaction& transaction) -> std::optional<Status> {
    CODEDLM_RETURN_IF_ERROR(check_key());
    std::optional<Status> status = plan(state, transaction);
    if (!status)
      transaction.conditions.push_back({kStationSpecKey, state.GetKeyRevision(kStationSpecKey)});
    return status;
  };
  return mutation;
}

Mutation MakeCommandMutation(Command command, Mutation mutation) {
  mutation.plan = [command = std::move(command), plan = std::move(mutation.plan)](
                      const StationState& state,
                      store::Transaction& transaction) -> std::optional<Status> {
    const std::string key = MakeCommandKey(command.resource);
    const store::Revision revision = state.GetKeyRevision(key);
    const CommandRecord* last_command = state.FindLastCommand(key);
    if (last_command != nullptr && last_command->id == command.id) return last_command->result;
    CODEDLM_RETURN_IF_ERROR(command.check_key());
    if (revision > command.expected_revision.value_or(revision))
      return MakeRevisionConflict(*command.expected_revision, revision);
    if (!command.expected_revision && !command.is_client_connected()) {
      return MakeError(StatusCode::kUnavailable,
                       "the client has closed its connection, and the call has no header "
                       "X-Expected-Revision");
    }
    store::Transaction addition;
    const Status result = plan(state, addition).value_or(Status());
    addition.conditions.push_back({key, revision});
    addition.conditions.push_back({kStationSpecKey, state.GetKeyRevision(kStationSpecKey)});
    addition.puts.push_back(EncodeCommand(command.resource, {command.id, result}));
    AppendTransaction(addition, transaction);
    return std::nullopt;
  };
  return mutation;
}

}  // namespace codedlm::coordinator
