#pragma once

#include <memory>
#include <optional>
#include <string>

#include "api/api_options.h"
#include "coordinator/control/log/request_log.h"
#include "station/certificates.h"
#include "station/spec_record.h"

namespace codedlm::api {

// A coordinator's access to the station's SpecRecord. It saves the store's record locally, writes a
// local record that descends from the store's, and reports the configuration that this process
// runs. Use it on the loop of `log`.
class SpecReplica {
 public:
  // Returns the record that must replace the latest one. It must be idempotent.
  using Update = std::function<Result<station::SpecRecord>(const station::SpecRecord&)>;

  // `loop` and `log` must outlive the replica.
  static Result<std::unique_ptr<SpecReplica>> Create(EventLoop& loop, coordinator::RequestLog& log,
                                                     const ApiOptions& options);

  // Returns the store's record, or the local one while that is later or the store is unknown.
  const station::SpecRecord& GetRecord();
  // Whether the store is reachable and has GetRecord.
  bool IsStored();
  const station::SpecContent& GetRunningContent() const { return running_content_; }
  // Returns the store's form of `update`. It also starts or ends the drain that the rollout owns.
  coordinator::SpecUpdate ConvertUpdate(Update update) const;

  // Makes `record` the local one if it descends from that, as if this coordinator's files had it.
  void AdoptRecord(const station::SpecRecord& record);

  bool IsOperatorToken(std::string_view key);
  // Whether `key` is the spec's API key, or an operator token.
  bool IsAdministratorKey(std::string_view key);

 private:
  SpecReplica(EventLoop& loop, coordinator::RequestLog& log, const ApiOptions& options);

  void RunTick();
  bool IsSharedByMostVoters() const;
  void RetireFileKey(station::SpecRecord& record) const;
  void SetLocalRecord(station::SpecRecord record);
  void SaveLocalRecord();
  station::SpecRecord MergeLocalRecord(const station::SpecRecord& stored) const;

  EventLoop& loop_;
  coordinator::RequestLog& log_;
  const station::CoordinatorConfig config_;
  const coordinator::ModelChanger& model_changer_;
  net::OpenSslPointer<X509> authority_;
  station::SpecContent running_content_;
  station::SpecRecord local_record_;
  std::string file_key_digest_;  // Empty unless the option api_key_file names another key.
  std::string stored_text_;      // As last read from the mirror.
  std::optional<station::SpecRecord> stored_record_;  // If `stored_text_` is valid.
  station::SpecRecord record_;
  std::string saved_copy_;    // What this process has last written to the spec's cache.
  std::string pending_copy_;  // What it must write there.
  TimePoint save_retry_time_;
  bool is_writing_ = false;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::api
