#pragma once

#include <functional>
#include <memory>

#include "cli/command.h"
#include "client/station_client.h"

namespace codedlm::cli {

// Adds the options that locate a station to `command`, and returns the action that calls `run`.
inline CommandRegistration::Action DefineClientAction(
    CLI::App& command, std::function<Status(client::StationClient&)> run) {
  const auto location = std::make_shared<client::StationLocation>();
  command
      .add_option("--directory", location->directory,
                  "Directory of 'codedlm up' or 'codedlm init', which gives the URLs and the key")
      ->envname("CODEDLM_DIRECTORY");
  command.add_option("--url", location->urls, "A coordinator's URL; may be repeated")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->envname("CODEDLM_URL");
  command.add_option("--api-key", location->api_key, "API key, visible to other local users")
      ->envname("CODEDLM_API_KEY");
  command.add_option("--api-key-file", location->api_key_file, "File that holds the API key");
  command.add_option("--ca-file", location->ca_file, "The station's coordinator-ca.pem, for HTTPS")
      ->envname("CODEDLM_CA_FILE");
  return [&command, location, run = std::move(run)]() -> Status {
    // CODEDLM_URL and the credentials beside it may belong to another station than --directory.
    if (IsOnCommandLine(command, "--directory") && !IsOnCommandLine(command, "--url") &&
        !location->urls.empty()) {
      location->urls.clear();
      if (!IsOnCommandLine(command, "--api-key")) location->api_key.clear();
      if (!IsOnCommandLine(command, "--ca-file")) location->ca_file.clear();
    }
    CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                             client::StationClient::Create(*location));
    return run(client);
  };
}

}  // namespace codedlm::cli
