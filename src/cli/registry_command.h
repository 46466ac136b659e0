#pragma once

#include <functional>
#include <memory>

#include "cli/command.h"
#include "net/http/http_server.h"
#include "station/cooperative_registry.h"

namespace codedlm::cli {

// Adds the required option --cooperative to `command`, and returns the action that calls `run`.
inline CommandRegistration::Action DefineRegistryAction(
    CLI::App& command, std::function<Status(station::CooperativeRegistry&)> run) {
  const auto path = std::make_shared<std::filesystem::path>();
  command.add_option("--cooperative", *path, "The cooperative's directory, for all its stations")
      ->type_name("DIR")
      ->envname("CODEDLM_COOPERATIVE")
      ->required();
  return [path, run = std::move(run)]() -> Status {
    net::RaiseOpenFileLimit();  // These commands call all coordinators of all stations at once.
    CODEDLM_ASSIGN_OR_RETURN(const auto directory, station::CooperativeDirectory::Open(*path));
    CODEDLM_ASSIGN_OR_RETURN(auto cooperative, station::CooperativeRegistry::Open(directory));
    return run(cooperative);
  };
}

}  // namespace codedlm::cli
