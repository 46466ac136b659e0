#include "cooperative/registry.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <openssl/evp.h>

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
    size_t record_count = 0;
    for (const auto& bucket : sender.ListDifferingBuckets(receiver.GetSummary())) {
      const RegistryUpdate update = *DecodeRegistryUpdate(EncodeRegistryUpdate({{}, bucket}));
      EXPECT_TRUE(receiver.MergeRecords(update.signed_records).IsOk());
      record_count += bucket.size();
    }
    return record_count;
  }

  std::shared_ptr<EVP_PKEY> key_ = GenerateSigningKey();
  Registry registry_{key_};
};

TEST_F(RegistryTest, AMemberKeyIsValidOnlyUnchangedAndInItsCooperative) {
  const std::string user = DrawMemberUser("José García", 1);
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
  EXPECT_FALSE(registry_.HasSeenRemoval(station));
  SendRecords(remover, registry_);
  EXPECT_TRUE(registry_.HasSeenRemoval(registry_.GetRecords().at(station.name)));
  EXPECT_FALSE(registry_.HasSeenRemoval({.name = station.name, .coordinator_ca = "new"}));
}

TEST_F(RegistryTest, KnownIssueStaleCopyOutranksARemovalOfAnEarlierVersion) {
  proto::RegistryRecordValue removal;
  removal.set_name("station/south");
  removal.set_serial(1000);  // Up to version 0.3.0, this is the time.
  removal.set_is_revoked(true);
  removal.set_coordinator_ca("ca");
  const std::string signed_removal =
      SignMessage(*key_, "registry record 1", removal.SerializeAsString());
  ASSERT_TRUE(registry_.MergeRecord(signed_removal).IsOk());
  Registry stale_copy(key_);
  ASSERT_TRUE(
      stale_copy.SignRecord(*key_, {.name = removal.name(), .coordinator_ca = "ca"}, 2000).IsOk());
  SendRecords(stale_copy, registry_);
  const bool is_revoked = registry_.GetRecords().at(removal.name()).is_revoked;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_revoked), "is_revoked");
}

TEST_F(RegistryTest, OnlyAStationWhoseSuccessorDidNotKnowItIsDisplaced) {
  const RegistryRecord first{.name = "station/south", .coordinator_ca = "first"};
  const RegistryRecord second{.name = first.name, .coordinator_ca = "second"};
  ASSERT_TRUE(registry_.SignRecord(*key_, first, 100).IsOk());
  for (const bool knows_first : {true, false}) {
    Registry copy = knows_first ? registry_ : Registry(key_);
    ASSERT_TRUE(copy.SignRecord(*key_, second, 200).IsOk());
    Registry office = registry_;
    SendRecords(copy, office);
    SendRecords(registry_, copy);
    for (Registry* registry : {&office, &copy}) {
      ASSERT_TRUE(registry->SignFormerStations(*key_, 300).IsOk());
      const auto records = registry->ListRecords(kFormerStationRecordPrefix);
      ASSERT_EQ(records.size(), knows_first ? 0 : 1);
      EXPECT_TRUE(knows_first || (records[0].coordinator_ca == "first" && !records[0].is_revoked));
    }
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

TEST_F(RegistryTest, KnownIssueSameCreationTimeHidesAStationOfVersion030) {
  proto::RegistryRecordValue loser;
  loser.set_name("station/south");
  loser.set_serial(100);
  loser.set_created_unix_seconds(100);
  loser.set_coordinator_ca("first");
  const RegistryRecord winner{.name = loser.name(), .coordinator_ca = "second"};
  for (const int64_t unix_seconds : {100, 200})
    ASSERT_TRUE(registry_.SignRecord(*key_, winner, unix_seconds).IsOk());
  const std::string signed_loser =
      SignMessage(*key_, "registry record 1", loser.SerializeAsString());
  ASSERT_TRUE(registry_.MergeRecord(signed_loser).IsOk());
  ASSERT_TRUE(registry_.SignFormerStations(*key_, 300).IsOk());
  const size_t record_count = registry_.ListRecords(kFormerStationRecordPrefix).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record_count, 1), "record_count");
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
  ASSERT_TRUE(registry_.SignRecord(*key_, {.name = "name/josé", .is_revoked = true}, 100).IsOk());
  ASSERT_TRUE(registry_.SignRecord(*key_, {.name = "id/0000abcd", .is_revoked = true}, 1).IsOk());
  EXPECT_TRUE(registry_.IsKeyRevoked("JOSÉ#ffffffff"));  // Of version 0.2.0.
  EXPECT_TRUE(registry_.IsKeyRevoked(DrawMemberUser("José", 100)));
  EXPECT_FALSE(registry_.IsKeyRevoked(DrawMemberUser("José", 101)));
  EXPECT_FALSE(registry_.IsKeyRevoked(DrawMemberUser("Jose", 100)));
  EXPECT_TRUE(registry_.IsKeyRevoked("Ana#0000abcd"));
  EXPECT_FALSE(registry_.IsKeyRevoked("Ana#0000abce"));
}

TEST_F(RegistryTest, ARevocationOfANameCoversEveryConcurrentReplacementKey) {
  for (int earlier_count = 0; earlier_count < 20; ++earlier_count) {
    Registry laptop = registry_;
    for (uint32_t offline_count = 1; offline_count <= 2 * kRevocationTagWindow; ++offline_count) {
      ASSERT_TRUE(laptop.SignNameRevocation(*key_, "Ana", 9000).IsOk());
      const std::string user = laptop.DrawUser("Ana");
      EXPECT_LE(GetKeyId(user).size(), 19 + 7 * kRevocationTagWindow);
      EXPECT_FALSE(laptop.IsKeyRevoked(user));
      EXPECT_FALSE(registry_.IsKeyRevoked(user)) << "a station that lacks the latest revocations";
      Registry office = registry_;
      ASSERT_TRUE(office.SignNameRevocation(*key_, "ANA", 1000).IsOk());
      EXPECT_TRUE(office.IsKeyRevoked(user) || offline_count > kRevocationTagWindow) << user;
      SendRecords(laptop, office);
      EXPECT_TRUE(office.IsKeyRevoked(user)) << user;
      EXPECT_FALSE(office.IsKeyRevoked(office.DrawUser("Ana")));
    }
    ASSERT_TRUE(registry_.SignNameRevocation(*key_, "Ana", 500).IsOk());
  }
}

TEST_F(RegistryTest, KnownIssueKeyAfterManyOfflineRevocationsIsOrderedByClocks) {
  Registry laptop = registry_;
  for (uint32_t count = 0; count <= kRevocationTagWindow; ++count)
    ASSERT_TRUE(laptop.SignNameRevocation(*key_, "Ana", 9000).IsOk());
  ASSERT_TRUE(registry_.SignNameRevocation(*key_, "Ana", 1000).IsOk());
  const bool is_revoked = registry_.IsKeyRevoked(laptop.DrawUser("Ana"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_revoked), "is_revoked");
}

TEST_F(RegistryTest, KeysAndRevocationsOfEarlierVersionsAreOrderedByTheirSerials) {
  ASSERT_TRUE(registry_.SignNameRevocation(*key_, "Ana", 100).IsOk());
  EXPECT_TRUE(registry_.IsKeyRevoked("Ana#ffffffff"));
  EXPECT_TRUE(registry_.IsKeyRevoked(DrawMemberUser("Ana", 100)));
  EXPECT_FALSE(registry_.IsKeyRevoked(DrawMemberUser("Ana", 101)));
  const std::string user = registry_.DrawUser("Ana");
  EXPECT_EQ(GetKeySerial(user), registry_.FindRecord(kNameRecordPrefix, "ana")->serial + 1);
  ASSERT_TRUE(registry_.SignRecord(*key_, {.name = "name/ana", .is_revoked = true}, 5).IsOk());
  EXPECT_TRUE(registry_.IsKeyRevoked(user));
}

TEST_F(RegistryTest, TurkishCapitalsSelectAndRevokeAName) {
  const std::string user = registry_.DrawUser("Işık");
  EXPECT_TRUE(ParseKeySelector("IŞIK")->MatchesUser(user));
  ASSERT_TRUE(registry_.SignNameRevocation(*key_, "IŞIK", 100).IsOk());
  EXPECT_TRUE(registry_.IsKeyRevoked(user));
  const std::string replacement = registry_.DrawUser("Işık");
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
