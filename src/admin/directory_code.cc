#include "admin/directory_code.h"

namespace codedlm::admin {

Status CheckDirectoryCode(const station::StationDirectory& directory,
                          const station::StationSpec& spec, const Json& status) {
  const Json& code = status.at("code");
  if (code.at("n") == spec.device_count && code.at("k") == spec.data_shard_count &&
      code.at("f") == spec.max_faulty_count) {
    return {};
  }
  return MakeError(
      StatusCode::kConflict,
      "the station has device_count = {}, data_shard_count = {} and max_faulty_count = {}, "
      "but this directory has {}, {} and {}. Use its current copy, or write the station's "
      "values into {} and run `codedlm enroll`",
      code.at("n").dump(), code.at("k").dump(), code.at("f").dump(), spec.device_count,
      spec.data_shard_count, spec.max_faulty_count, directory.GetSpecFile().string());
}

}  // namespace codedlm::admin
