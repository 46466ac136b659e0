#include "station/spec_record.h"

#include <gmock/gmock.h>

#include <random>

#include "base/file.h"
#include "base/temporary_directory.h"
#include "station/config_parser.h"
#include "station/enrollment.h"
#include "station/operator_token.h"

namespace codedlm::station {
namespace {

using ::testing::HasSubstr;

SpecRecord MakeChild(const SpecRecord& parent, const std::string& toml, const std::string& key) {
  return *MakeNextSpec(parent, {toml, "", FormatKeyDigest(key)});
}

// An update without the store reaches the store only through the coordinators' files.
TEST(SpecRecordTest, CopyFromAnUpdateWithoutTheStoreStartsItsRolloutOnce) {
  const auto merge_copy = [](const SpecRecord& stored, const SpecRecord& record) {
    return MergeSpecCopy(stored, *ParseSpecRecord(FormatSpecCopy(record)));
  };
  const SpecRecord stored = MakeChild({}, "working", "key");
  SpecRecord planned = MakeChild(stored, "broken", "key");
  EXPECT_EQ(merge_copy(stored, planned).rollout, RolloutState());

  planned.needs_rollout = true;
  SpecRecord committed = merge_copy(stored, planned);
  EXPECT_EQ(committed.revision, planned.revision);
  EXPECT_EQ(committed.rollout, (RolloutState{.previous_toml = "working", .is_all_at_once = true}));
  const SpecRecord rollback = MakeRollbackSpec(planned, "reason");
  EXPECT_EQ(merge_copy(stored, rollback).rollout, RolloutState{.is_all_at_once = true});

  // Neither an old card nor a restored store repeats a rollout that has ended.
  committed.rollout = {};
  EXPECT_EQ(merge_copy(committed, planned), committed);
  EXPECT_EQ(merge_copy(stored, committed).rollout, RolloutState());
}

TEST(SpecRecordTest, RollbackIsANewGenerationWithTheLastWorkingConfigurationAndTheLatestKey) {
  const SpecRecord first = MakeChild({}, "working", "old key");
  const SpecRecord third = MakeChild(MakeChild(first, "broken", "new key"), "worse", "new key");
  const SpecRecord rollback = MakeRollbackSpec(third, "reason");
  EXPECT_EQ(rollback.generation, 4);
  EXPECT_EQ(rollback.content, (SpecContent{"working", "", FormatKeyDigest("new key")}));
  EXPECT_EQ(rollback.rollout.previous_toml, "");
  EXPECT_EQ(rollback.revision, MakeRollbackSpec(third, "another writer").revision);
  EXPECT_EQ(MakeNextSpec(rollback, first.content).GetStatus().GetCode(), StatusCode::kConflict);
}

// Each copy is edited offline, refreshed from the store, restored from any earlier state of any
// copy, or offered to the store.
TEST(SpecRecordTest, NoCopyUndoesAGenerationOrRestoresAKey) {
  size_t write_count = 0;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    SpecRecord stored = MakeChild({}, "0", "0");
    std::vector<SpecRecord> copies = {stored};
    std::vector<SpecRecord> history = {stored};
    std::set<std::string> replaced_digests;
    for (int step = 0; step < 100; ++step) {
      const SpecRecord copy = random() % 4 == 0 ? stored : copies[random() % copies.size()];
      const std::string key = std::to_string(random() % (step + 1));
      const std::string digest = random() % 2 ? copy.content.api_key_digest : FormatKeyDigest(key);
      const auto edited = MakeNextSpec(copy, {std::to_string(random() % 3), "", digest});
      copies.push_back(edited.IsOk() ? *edited : copy);
      const SpecRecord next = FastForwardSpec(stored, copies[random() % copies.size()]);
      if (next == stored) continue;
      ++write_count;
      for (const SpecRecord& earlier : history) ASSERT_TRUE(next.DescendsFrom(earlier.revision));
      ASSERT_FALSE(replaced_digests.contains(next.content.api_key_digest)) << seed;
      if (next.content.api_key_digest != stored.content.api_key_digest) {
        replaced_digests.insert(stored.content.api_key_digest);
      }
      history.push_back(stored = next);
    }
  }
  EXPECT_GT(write_count, 300);
}

TEST(SpecRecordTest, TextIsCheckedAndItsHistoryIsBounded) {
  SpecRecord record;
  for (size_t count = 0; count < kMaxAncestorCount + 2; ++count)
    record = MakeChild(record, "a", "");
  EXPECT_EQ(record.ancestor_revisions.size(), kMaxAncestorCount);
  record.rollout = {"b", true, true, "coordinator-0", 2, {"device-1"}, {"device-1"}};
  EXPECT_EQ(*ParseSpecRecord(FormatJson(FormatSpecRecord(record))), record);
  EXPECT_EQ(ParseSpecRecord(FormatSpecCopy(record))->rollout, RolloutState());
  const auto describe_error = [&](const char* pointer, const Json& value) {
    Json json = FormatSpecRecord(record);
    json[Json::json_pointer(pointer)] = value;
    return ParseSpecRecord(FormatJson(json)).GetStatus().GetMessage();
  };
  EXPECT_THAT(describe_error("/content/station_toml", "c"), HasSubstr("does not match"));
  EXPECT_THAT(describe_error("/generation", "1"), HasSubstr("malformed"));
  EXPECT_THAT(describe_error("/version", 2), HasSubstr("version 2, and this program reads"));
}

class SpecDirectoryTest : public ::testing::Test {
 protected:
  SpecDirectoryTest() { InitializeDirectory(station_); }

  static void InitializeDirectory(const StationDirectory& station) {
    InitOptions options;
    options.spec.coordinators = {{.host = "10.0.0.1"}};
    CODEDLM_CHECK(InitializeStation(station, options).IsOk());
  }
  void WriteApiKey(const std::string& key) const {
    CODEDLM_CHECK(WriteFileAtomically(station_.GetApiKeyFile(), {ViewBytes(key)}).IsOk());
  }

  const TemporaryDirectory temporary_directory_;
  const StationDirectory station_{temporary_directory_.GetPath() / "station"};
  const std::filesystem::path coordinator_ = station_.GetTemplateDirectory();
};

TEST_F(SpecDirectoryTest, DirectoryAndCoordinatorWithoutARecordGetTheSameGeneration) {
  const SpecRecord record = *station_.ReadRecord();
  std::filesystem::remove(station_.GetPath() / kSpecRecordFileName);
  std::filesystem::remove(coordinator_ / kSpecRecordFileName);
  std::filesystem::remove(coordinator_ / "station-name");
  WriteApiKey("an edit that is not enrolled");
  EXPECT_EQ(*station_.ReadRecord(), record);
  EXPECT_EQ(*ReadLocalSpec(coordinator_), record);
  EXPECT_TRUE(station_.RecordEdits(/*accepts_key_edit=*/true)->DescendsFrom(record.revision));
}

TEST_F(SpecDirectoryTest, RestoredKeyFileIsNoEdit) {
  const std::string first_key = *ReadSecretFile(station_.GetApiKeyFile());
  WriteApiKey("the second key of the station");
  const SpecRecord second = *station_.RecordEdits(/*accepts_key_edit=*/true);
  EXPECT_EQ(second.generation, 2);
  WriteApiKey(first_key);
  EXPECT_THAT(station_.RecordEdits(/*accepts_key_edit=*/true).GetStatus().GetMessage(),
              HasSubstr("not the station's"));

  WriteApiKey("a key from before the first generation");
  ASSERT_TRUE(station_.ExportRecord(second).IsOk());
  EXPECT_THAT(station_.RecordEdits(/*accepts_key_edit=*/true).GetStatus().GetMessage(),
              HasSubstr("not the station's"));
}

// No record lists a key that version 0.4.0 has replaced.
TEST_F(SpecDirectoryTest, EnrollmentTakesNoUnknownKeyFromTheKeyFile) {
  const SpecRecord record = *station_.ReadRecord();
  WriteApiKey("a key from before the first generation");
  EXPECT_THAT(EnrollNodes(station_, std::nullopt).GetStatus().GetMessage(),
              HasSubstr("not the station's"));
  EXPECT_EQ(*station_.ReadRecord(), record);
  EXPECT_EQ(*ReadLocalSpec(coordinator_), record);
}

TEST_F(SpecDirectoryTest, CacheOutranksOldFilesButNotThoseOfALaterGenerationOrAnotherStation) {
  const SpecRecord first = *station_.ReadRecord();
  const SpecRecord second = MakeChild(first, first.content.station_toml, "second key");
  ASSERT_TRUE(SaveCachedSpec(coordinator_, second).IsOk());
  EXPECT_EQ(ReadLocalSpec(coordinator_)->revision, second.revision);

  const SpecRecord third = MakeChild(second, first.content.station_toml, "third key");
  ASSERT_TRUE(station_.ExportRecord(third).IsOk());
  EXPECT_EQ(ReadLocalSpec(coordinator_)->revision, third.revision);

  const StationDirectory other(temporary_directory_.GetPath() / "other");
  InitializeDirectory(other);
  std::filesystem::copy(
      other.GetTemplateDirectory(), coordinator_,
      std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);
  EXPECT_EQ(*ReadLocalSpec(coordinator_), *other.ReadRecord());
}

TEST_F(SpecDirectoryTest, OperatorTokenNeedsTheCoordinatorCaAndThePresentRevision) {
  const CertifiedKey authority = *station_.ReadAuthority(net::NodeRole::kCoordinator);
  const CertifiedKey device_authority = *station_.ReadAuthority(net::NodeRole::kDevice);
  const auto is_valid = std::bind_front(VerifyOperatorToken, std::cref(*authority.certificate));
  const std::string token = SignOperatorToken(*authority.key, "1-a");
  EXPECT_TRUE(is_valid("1-a", token));
  EXPECT_FALSE(is_valid("2-b", token));
  EXPECT_FALSE(is_valid("1-a", SignOperatorToken(*device_authority.key, "1-a")));
  for (size_t size = 0; size < token.size(); ++size) {
    EXPECT_FALSE(is_valid("1-a", token.substr(0, size)));
  }
  EXPECT_FALSE(is_valid("1-a", token + std::string(1000, '0')));
}

}  // namespace
}  // namespace codedlm::station
