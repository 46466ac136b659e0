#include "cooperative/registry.h"

#include <gmock/gmock.h>
#include <openssl/evp.h>

#include "base/random.h"
#include "base/temporary_directory.h"
#include "cooperative/member_key.h"
#include "cooperative/registry.pb.h"
#include "cooperative/signature.h"

namespace codedlm::cooperative {
namespace {

class RegistryTest : public ::testing::Test {
 protected:
  static std::shared_ptr<EVP_PKEY> GenerateSigningKey() {
    return {EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free};
  }

  // Returns the number of records that were sent.
  static size_t SendRecords(const Registry& sender, Registry& receiver) {
    const auto records = sender.ListBucketRecords(sender.CompareSummary(receiver.GetSummary()));
    const RegistryUpdate update = *DecodeRegistryUpdate(EncodeRegistryUpdate({{}, records}));
    EXPECT_TRUE(receiver.MergeRecords(update.signed_records).IsOk());
    return records.size();
  }

  // Merges a record as versions up to 0.4.0 sign it, with a time or a count as its serial.
  void MergeLegacyRecord(Registry& registry, const RegistryRecord& record) {
    proto::RegistryRecordValue value;
    value.set_name(record.name);
    value.set_serial(record.serial);
    value.set_is_revoked(record.is_revoked);
    value.set_created_unix_seconds(record.created_unix_seconds);
    value.set_coordinator_ca(record.coordinator_ca);
    ASSERT_TRUE(
        registry.MergeRecord(SignMessage(*key_, "registry record 1", value.SerializeAsString()))
            .IsOk());
  }

  std::string CreateKey(Registry& registry, std::string_view name, int64_t unix_seconds = 1) {
    return *registry.SignMemberKey(*key_, name, unix_seconds);
  }

  void RevokeMember(Registry& registry, std::string_view name) {
    ASSERT_TRUE(registry.SignMemberRevocation(*key_, GetMemberId(name)).IsOk());
  }

  std::shared_ptr<EVP_PKEY> key_ = GenerateSigningKey();
  Registry registry_{key_};
};

TEST_F(RegistryTest, AMemberKeyIsValidOnlyUnchangedAndInItsCooperative) {
  const std::string user = GenerateMemberUser("José García", 1);
  const std::string key = IssueMemberKey(*key_, user);
  EXPECT_THAT(key, ::testing::MatchesRegex("[-_a-zA-Z0-9]+"));
  EXPECT_EQ(VerifyMemberKey(*key_, key), user);
  EXPECT_FALSE(VerifyMemberKey(*GenerateSigningKey(), key));
  for (size_t index = 0; index < key.size(); ++index) {
    std::string changed_key = key;
    changed_key[index] = key[index] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(VerifyMemberKey(*key_, changed_key)) << index;
    EXPECT_FALSE(VerifyMemberKey(*key_, key.substr(0, index))) << index;
  }
}

TEST_F(RegistryTest, ASignatureServesOnePurpose) {
  const std::string signed_message = SignMessage(*key_, "first", "text");
  EXPECT_EQ(VerifyMessage(*key_, "first", signed_message), "text");
  EXPECT_FALSE(VerifyMessage(*key_, "second", signed_message));
}

TEST_F(RegistryTest, AnOldCopyCannotUndoARevocationAndReceivesOneBucket) {
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(registry_.SignRecord(*key_, {fmt::format("key/{}", index)}, 1000).IsOk());
  }
  Registry old_copy = registry_;
  // The operator's clock has been set back.
  ASSERT_TRUE(registry_.SignRecord(*key_, {.name = "key/7", .is_revoked = true}, 5).IsOk());
  SendRecords(old_copy, registry_);
  EXPECT_LT(SendRecords(registry_, old_copy), 15);
  EXPECT_TRUE(old_copy.FindRecord(kKeyRecordPrefix, "7")->is_revoked);
  EXPECT_EQ(old_copy.GetSummary(), registry_.GetSummary());
}

TEST_F(RegistryTest, OnlyACopyThatHasARevocationCanSignALaterRecord) {
  for (const char* name : {"key/a", "station/south"}) {
    for (const int64_t stale_time : {1000, 1'000'000}) {
      Registry current(key_);
      for (int repetition = 0; repetition < 2; ++repetition) {
        Registry stale_copy = current;
        ASSERT_TRUE(current.SignRecord(*key_, {.name = name, .is_revoked = true}, 1000).IsOk());
        ASSERT_TRUE(stale_copy.SignRecord(*key_, {name}, stale_time).IsOk());
        // The store and older stations compare only the serials.
        EXPECT_GT(current.GetRecords().at(name).serial, stale_copy.GetRecords().at(name).serial);
        ASSERT_TRUE(current.SignRecord(*key_, {name}, 1000).IsOk());
        EXPECT_FALSE(current.GetRecords().at(name).is_revoked);
      }
    }
  }
}

TEST_F(RegistryTest, ARemovalThatLosesIsRememberedOnlyForItsCa) {
  const RegistryRecord station{.name = "station/south", .coordinator_ca = "old"};
  Registry remover(key_);
  ASSERT_TRUE(remover.SignRecord(*key_, {station.name, 0, true, 0, "old"}, 1).IsOk());
  ASSERT_TRUE(registry_.SignRecord(*key_, station, 2 * kRevocationSerialStep).IsOk());
  EXPECT_FALSE(registry_.IsStationRemoved(station));
  SendRecords(remover, registry_);
  EXPECT_TRUE(registry_.IsStationRemoved(registry_.GetRecords().at(station.name)));
  EXPECT_FALSE(registry_.IsStationRemoved({.name = station.name, .coordinator_ca = "new"}));
}

TEST_F(RegistryTest, StaleCopyDoesNotUndoARemovalOfAnEarlierVersion) {
  const RegistryRecord station{.name = "station/south", .coordinator_ca = "ca"};
  MergeLegacyRecord(registry_, {station.name, 1000, true, 1000, "ca"});
  Registry stale_copy(key_);
  ASSERT_TRUE(stale_copy.SignRecord(*key_, station, 2000).IsOk());
  SendRecords(stale_copy, registry_);
  EXPECT_TRUE(registry_.IsStationRemoved(station));
  ASSERT_TRUE(registry_.SignFormerStations(*key_, 1).IsOk());
  SendRecords(registry_, stale_copy);
  EXPECT_TRUE(stale_copy.IsStationRemoved(station));
}

TEST_F(RegistryTest, StationThatLosesItsNameIsDisplacedInBothCopies) {
  ASSERT_TRUE(registry_.SignRecord(*key_, {.name = "station/south", .coordinator_ca = "first"}, 100)
                  .IsOk());
  Registry copy(key_);
  ASSERT_TRUE(
      copy.SignRecord(*key_, {.name = "station/south", .coordinator_ca = "second"}, 200).IsOk());
  Registry office = registry_;
  SendRecords(copy, office);
  SendRecords(registry_, copy);
  for (Registry* registry : {&office, &copy}) {
    ASSERT_TRUE(registry->SignFormerStations(*key_, 300).IsOk());
    const auto records = registry->ListRecords(kFormerStationRecordPrefix);
    ASSERT_EQ(records.size(), 1);
    EXPECT_TRUE(records[0].coordinator_ca == "first" && !records[0].is_revoked);
  }
}

TEST_F(RegistryTest, StationWithTheSameCreationTimeIsDisplaced) {
  RegistryRecord station{.name = "station/south", .coordinator_ca = "first"};
  ASSERT_TRUE(registry_.SignRecord(*key_, station, 100).IsOk());
  Registry copy(key_);
  station.coordinator_ca = "second";
  for (const int64_t unix_seconds : {100, 200})
    ASSERT_TRUE(copy.SignRecord(*key_, station, unix_seconds).IsOk());
  SendRecords(registry_, copy);
  ASSERT_TRUE(copy.SignFormerStations(*key_, 300).IsOk());
  EXPECT_EQ(copy.ListRecords(kFormerStationRecordPrefix).size(), 1);
}

TEST_F(RegistryTest, StationOfVersion030WithTheSameCreationTimeIsDisplaced) {
  const RegistryRecord winner{.name = "station/south", .coordinator_ca = "second"};
  for (const int64_t unix_seconds : {100, 200})
    ASSERT_TRUE(registry_.SignRecord(*key_, winner, unix_seconds).IsOk());
  MergeLegacyRecord(registry_, {winner.name, 100, false, 100, "first"});
  ASSERT_TRUE(registry_.SignFormerStations(*key_, 300).IsOk());
  EXPECT_EQ(registry_.ListRecords(kFormerStationRecordPrefix).size(), 1);
}

TEST_F(RegistryTest, ConcurrentSuccessorOfARemovedStationIsDisplaced) {
  RegistryRecord station{.name = "station/south", .is_revoked = true, .coordinator_ca = "first"};
  ASSERT_TRUE(registry_.SignRecord(*key_, station, 100).IsOk());
  Registry backup = registry_;
  station = {.name = station.name, .coordinator_ca = "second"};
  ASSERT_TRUE(registry_.SignRecord(*key_, station, 200).IsOk());
  station.coordinator_ca = "third";
  for (const int64_t unix_seconds : {300, 400})
    ASSERT_TRUE(backup.SignRecord(*key_, station, unix_seconds).IsOk());
  SendRecords(registry_, backup);
  ASSERT_TRUE(backup.SignFormerStations(*key_, 500).IsOk());
  std::map<std::string, bool> is_removed_by_ca;
  for (const RegistryRecord& record : backup.ListRecords(kFormerStationRecordPrefix))
    is_removed_by_ca[record.coordinator_ca] = record.is_revoked;
  EXPECT_EQ(is_removed_by_ca, (std::map<std::string, bool>{{"first", true}, {"second", false}}));
}

TEST_F(RegistryTest, ANameOrAnIdRevokesKeysThatHaveNoRecord) {
  MergeLegacyRecord(registry_, {"name/josé", 100, true});
  ASSERT_TRUE(registry_.SignRecord(*key_, {.name = "id/0000abcd", .is_revoked = true}, 1).IsOk());
  EXPECT_TRUE(registry_.IsKeyRevoked("JOSÉ#ffffffff"));  // Of version 0.2.0.
  EXPECT_TRUE(registry_.IsKeyRevoked(GenerateMemberUser("José", 100)));
  EXPECT_FALSE(registry_.IsKeyRevoked(GenerateMemberUser("José", 101)));
  EXPECT_FALSE(registry_.IsKeyRevoked(GenerateMemberUser("Jose", 100)));
  EXPECT_TRUE(registry_.IsKeyRevoked("Ana#0000abcd"));
  EXPECT_FALSE(registry_.IsKeyRevoked("Ana#0000abce"));
}

TEST_F(RegistryTest, ARevocationOfAMemberCoversEveryConcurrentReplacementKey) {
  for (int earlier_count = 0; earlier_count < 20; ++earlier_count) {
    Registry laptop = registry_;
    for (int offline_count = 1; offline_count <= 8; ++offline_count) {
      RevokeMember(laptop, "Ana");
      const std::string user = CreateKey(laptop, "Ana", 9000);
      EXPECT_FALSE(laptop.IsKeyRevoked(user));
      EXPECT_FALSE(registry_.IsKeyRevoked(user)) << "a station that lacks the latest revocations";
      Registry office = registry_;
      RevokeMember(office, "ANA");
      EXPECT_TRUE(office.IsKeyRevoked(user)) << user;
      SendRecords(laptop, office);
      EXPECT_TRUE(office.IsKeyRevoked(user)) << user;
      EXPECT_FALSE(office.IsKeyRevoked(CreateKey(office, "Ana")));
    }
    RevokeMember(registry_, "Ana");
  }
}

TEST_F(RegistryTest, KeyLengthIsBounded) {
  for (size_t count = 0; count < kMaxMemberRevocationCount; ++count) RevokeMember(registry_, "Ana");
  EXPECT_LT(IssueMemberKey(*key_, CreateKey(registry_, "Ana")).size(), 2600);
  RevokeMember(registry_, "Ana");
  EXPECT_EQ(registry_.SignMemberKey(*key_, "Ana", 1).GetStatus().GetCode(),
            StatusCode::kResourceExhausted);
}

TEST_F(RegistryTest, KeysAndRevocationsOfEarlierVersionsKeepTheirMeaning) {
  // Version 0.4.0 has revoked the name six times, the last at the time 100.
  MergeLegacyRecord(registry_, {"name/ana", 100, true});
  for (uint64_t count = 1; count <= 6; ++count)
    MergeLegacyRecord(registry_,
                      {fmt::format("name-revocation/ana#00000{}", count), count, true, 100});
  for (const char* id : {"ffffffff", "ffffffff00000000", "ffffffff00000064",
                         "ffffffff00000065x5x2x3x4x5", "ffffffff00000065x6x3x4x5x7"}) {
    EXPECT_TRUE(registry_.IsKeyRevoked(fmt::format("Ana#{}", id))) << id;
  }
  const std::array<std::string, 3> active_users = {
      "Ana#ffffffff00000065", "Ana#ffffffff00000065x6x3x4x5x6", CreateKey(registry_, "Ana")};
  Registry copy = registry_;
  RevokeMember(copy, "Ana");
  for (const std::string& user : active_users) {
    EXPECT_FALSE(registry_.IsKeyRevoked(user)) << user;
    EXPECT_TRUE(copy.IsKeyRevoked(user)) << user;
  }
  EXPECT_TRUE(copy.IsKeyRevoked("Ana#ffffffffffffffff")) << "of version 0.3.0 with a wrong clock";
  EXPECT_FALSE(copy.IsKeyRevoked(CreateKey(copy, "Ana")));
}

// Copies with random clocks create and revoke keys and stations, and exchange some of their
// records.
class RegistryPropertyTest : public RegistryTest, public ::testing::WithParamInterface<uint64_t> {
 protected:
  struct Copy {
    Registry registry;
    std::set<std::string> revoked_subjects;  // As observed after the previous step.
  };

  void RunRandomStep(Registry& registry) {
    const std::string name = random_.DrawBelow(2) == 0 ? "Ana" : "Li";
    const auto time = static_cast<int64_t>(random_.DrawBelow(UINT32_MAX));
    const std::string station_name = "station/" + name;
    switch (random_.DrawBelow(7)) {
      case 0:
        users_.push_back(CreateKey(registry, name, time));
        EXPECT_FALSE(registry.IsKeyRevoked(users_.back()));
        break;
      case 1:
        RevokeMember(registry, name);
        for (const std::string& user : users_)
          EXPECT_TRUE(GetMemberName(user) != name || registry.IsKeyRevoked(user)) << user;
        break;
      case 2: {
        const std::string& user = users_[random_.DrawBelow(users_.size())];
        const std::string record_name =
            name == "Ana" ? "key/" + user : fmt::format("id/{}", GetKeyId(user));
        EXPECT_TRUE(registry.SignRecord(*key_, {record_name, 0, true}, time).IsOk());
        EXPECT_TRUE(registry.IsKeyRevoked(user));
        break;
      }
      case 3:
        stations_.push_back({station_name, 0, time % 3 == 0, 0, std::to_string(time % 4)});
        EXPECT_TRUE(registry.SignRecord(*key_, stations_.back(), time).IsOk());
        EXPECT_TRUE(registry.SignFormerStations(*key_, time).IsOk());
        break;
      default:
        for (const auto& [record_name, record] :
             copies_[random_.DrawBelow(copies_.size())].registry.GetRecords()) {
          const std::string signed_bytes = record.signed_bytes;
          EXPECT_TRUE(random_.DrawBelow(2) == 0 || registry.MergeRecord(signed_bytes).IsOk());
        }
    }
  }

  std::set<std::string> ListRevokedSubjects(const Registry& registry) const {
    std::set<std::string> subjects;
    for (const std::string& user : users_) {
      if (registry.IsKeyRevoked(user)) subjects.insert(user);
    }
    for (const RegistryRecord& station : stations_) {
      if (registry.IsStationRemoved(station))
        subjects.insert(station.name + station.coordinator_ca);
    }
    return subjects;
  }

  SplitMix64 random_{GetParam()};
  std::vector<Copy> copies_{3, {registry_}};
  std::vector<std::string> users_ = {"Ana#ffffffff"};
  std::vector<RegistryRecord> stations_;
};

TEST_P(RegistryPropertyTest, MergeIsCommutativeIdempotentAndKeepsEveryRevocation) {
  for (int step = 0; step < 80; ++step) {
    Copy& copy = copies_[random_.DrawBelow(copies_.size())];
    RunRandomStep(copy.registry);
    const std::set<std::string> subjects = ListRevokedSubjects(copy.registry);
    ASSERT_TRUE(std::ranges::includes(subjects, copy.revoked_subjects)) << step;
    copy.revoked_subjects = subjects;
  }
  std::array<size_t, 3> order = {0, 1, 2};
  std::optional<Registry> first_result;
  do {
    Registry merged(key_);
    for (const size_t index : {order[0], order[1], order[2], order[0]})
      SendRecords(copies_[index].registry, merged);
    if (!first_result) first_result = merged;
    EXPECT_EQ(merged.GetSummary(), first_result->GetSummary());
    EXPECT_EQ(merged.GetPrioritySummary(), first_result->GetPrioritySummary());
    const std::set<std::string> subjects = ListRevokedSubjects(merged);
    EXPECT_EQ(subjects, ListRevokedSubjects(*first_result));
    for (const Copy& copy : copies_)
      EXPECT_TRUE(std::ranges::includes(subjects, copy.revoked_subjects));
  } while (std::ranges::next_permutation(order).found);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RegistryPropertyTest, ::testing::Range<uint64_t>(0, 40));

TEST_F(RegistryTest, TurkishCapitalsSelectAndRevokeAName) {
  const std::string user = CreateKey(registry_, "Işık");
  EXPECT_TRUE(ParseKeySelector("IŞIK")->MatchesUser(user));
  RevokeMember(registry_, "IŞIK");
  EXPECT_TRUE(registry_.IsKeyRevoked(user));
  const std::string replacement = CreateKey(registry_, "Işık");
  EXPECT_FALSE(registry_.IsKeyRevoked(replacement));
  for (const std::string_view text : {std::string_view{replacement}, GetKeyId(replacement)}) {
    EXPECT_TRUE(ParseKeySelector(text)->MatchesUser(replacement)) << text;
    EXPECT_FALSE(ParseKeySelector(text)->MatchesUser(user)) << text;
  }
}

TEST_F(RegistryTest, RefusesARecordOfAnotherCooperative) {
  const auto other_key = GenerateSigningKey();
  Registry other(other_key);
  ASSERT_TRUE(other.SignRecord(*other_key, {"station/north"}, 1).IsOk());
  EXPECT_FALSE(registry_.MergeRecord(other.GetRecords().begin()->second.signed_bytes).IsOk());
  EXPECT_TRUE(registry_.GetRecords().empty());
}

TEST_F(RegistryTest, AFileIsReadWholeOrRefused) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "registry";
  ASSERT_TRUE(registry_.SignRecord(*key_, {"key/a"}, 1).IsOk());
  ASSERT_TRUE(registry_.SignRecord(*key_, {"key/b"}, 1).IsOk());
  ASSERT_TRUE(registry_.WriteFile(path).IsOk());
  Registry copy(key_);
  ASSERT_TRUE(copy.MergeFile(path).IsOk());
  EXPECT_EQ(copy.GetSummary(), registry_.GetSummary());
  for (size_t size = std::filesystem::file_size(path) - 1; size-- > 0;) {
    std::filesystem::resize_file(path, size);
    EXPECT_FALSE(Registry(key_).MergeFile(path).IsOk()) << size;
  }
}

}  // namespace
}  // namespace codedlm::cooperative
