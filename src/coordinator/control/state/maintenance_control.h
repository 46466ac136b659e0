#pragma once

#include <functional>
#include <optional>

#include "base/status.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/maintenance_record.h"

namespace codedlm::coordinator {

// The part of a RequestLog that drains and model changes use.
class MaintenanceControl {
 public:
  // Must be idempotent: it is applied to the latest record until it changes nothing.
  using RecordUpdate = std::function<void(MaintenanceRecord&)>;

  virtual ~MaintenanceControl() = default;

  // Reads the mirror, which may lag. Returns kClusterVersion4 until that is loaded.
  virtual uint32_t GetClusterVersion() const = 0;
  // Reads the mirror, which may lag. Returns nullopt while that is not loaded.
  virtual std::optional<MaintenanceRecord> GetMaintenanceRecord() const = 0;
  virtual void UpdateMaintenanceRecord(RecordUpdate update,
                                       std::function<void(Status)> on_done) = 0;
  // Announces that the generator was replaced by one for `model_digest`, which may be kNoModel.
  virtual void SetGeneratorModel(const Digest& model_digest, const CacheCapacity& capacity,
                                 const BlockNamer& namer) = 0;
  // A drained coordinator accepts no request, and owns requests only if no other one can.
  virtual void SetCoordinatorDrained(bool is_drained) = 0;
};

}  // namespace codedlm::coordinator
