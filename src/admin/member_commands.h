#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cooperative/member_list.h"
#include "station/cooperative_registry.h"

// The `codedlm key` and `codedlm cooperative` commands that work on a cooperative's registry. They
// print results to standard output, and remarks to standard error.

namespace codedlm::admin {

Status CreateMemberKey(station::CooperativeRegistry& cooperative, const std::string& name);

// These two write a CSV file of names and keys to `output_file`, which must be new or empty, or to
// standard output without a path. An import skips the names that have, or ever had, a key.
Status ImportMemberKeys(station::CooperativeRegistry& cooperative,
                        const std::vector<cooperative::ListedMember>& members,
                        const std::filesystem::path& output_file);
Status ExportMemberKeys(station::CooperativeRegistry& cooperative,
                        const std::filesystem::path& output_file);

Status ListMemberKeys(station::CooperativeRegistry& cooperative);

// These two fail if no station has confirmed the change, which is saved all the same.
// A target is a name, an ID or a key. One that the registry does not list fails too, but is
// revoked.
Status RevokeMemberKeys(station::CooperativeRegistry& cooperative,
                        const std::vector<std::string>& targets);
// Also fails unless the removed station has confirmed.
Status RemoveMemberStation(station::CooperativeRegistry& cooperative,
                           const cooperative::RegistryRecord& station);

// Fails unless every station has confirmed, except the removed ones that are marked as erased.
// Adds that mark to the directories with `erased_names`.
Status SynchronizeCooperative(station::CooperativeRegistry& cooperative,
                              const std::vector<std::string>& erased_names);

}  // namespace codedlm::admin
