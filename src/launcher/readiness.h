#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/http/http_client.h"

namespace codedlm::launcher {

// Returns what the station still lacks, written for users, or an empty string if every coordinator
// is healthy and sees each device as ready or excluded. Blocks for the HTTP requests.
std::string DescribeMissingReadiness(const std::vector<net::ServerUrl>& coordinator_urls,
                                     const std::string& api_key,
                                     const std::filesystem::path& ca_file);

}  // namespace codedlm::launcher
