// Late and repeated administrative writes, in virtual time.

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

class CommandTest : public RequestLogTest {
 protected:
  using PendingStatus = std::shared_ptr<std::optional<Status>>;

  void SetUp() override {
    StartStation();
    RunFor(1);
  }

  static Mutation MakeDrainUpdate(bool is_drained) {
    return MakeMaintenanceUpdate([=](MaintenanceRecord& record) {
      record.is_drained = is_drained;
      record.drain_count += is_drained ? 1 : 0;
    });
  }

  Command MakeCommand(const std::string& id, const std::string& resource = "resource") {
    return {resource, id, GetLog(0).GetRevision()};
  }

  PendingStatus StartCommand(uint32_t replica_id, const Command& command, Mutation mutation) {
    auto result = std::make_shared<std::optional<Status>>();
    GetLog(replica_id).CommitCommand(command, std::move(mutation), [=](const Status& status) {
      *result = status;
    });
    return result;
  }

  StatusCode AwaitCode(const PendingStatus& result) {
    EXPECT_TRUE(RunUntil([&] { return result->has_value(); }));
    return result->value().GetCode();
  }

  StatusCode RunCommand(uint32_t replica_id, const Command& command, Mutation mutation) {
    return AwaitCode(StartCommand(replica_id, command, std::move(mutation)));
  }

  // Returns once the command's transaction waits in the store of replica 2.
  PendingStatus StartStalledCommand(Mutation mutation) {
    GetStore(2).holds_commits = true;
    PendingStatus result = StartCommand(2, MakeCommand("stalled"), std::move(mutation));
    RunFor(0.5);
    return result;
  }

  void ReleaseStalledCommand() {
    GetStore(2).holds_commits = false;
    GetStore(2).RunHeldCalls();
    RunFor(1);
  }
};

TEST_F(CommandTest, CommandThatChangesNothingFencesAWriteInAStalledStore) {
  const PendingStatus drain = StartStalledCommand(MakeDrainUpdate(true));
  ASSERT_EQ(RunCommand(0, MakeCommand("resume"), MakeDrainUpdate(false)), StatusCode::kOk);
  ReleaseStalledCommand();
  EXPECT_FALSE(GetLog(0).GetMaintenanceRecord()->is_drained);
  EXPECT_EQ(AwaitCode(drain), StatusCode::kConflict);
}

TEST_F(CommandTest, RejectedCommandFencesAWriteInAStalledStore) {
  const PendingStatus addition = StartStalledCommand(MakeKeyAddition(1));
  const Command revocation = MakeCommand("revoke");
  ASSERT_EQ(RunCommand(0, revocation, MakeApiKeyRevocation("user")), StatusCode::kNotFound);
  ReleaseStalledCommand();
  EXPECT_EQ(AwaitCode(addition), StatusCode::kConflict);
  EXPECT_TRUE(GetLog(0).ListApiKeys().empty());
  EXPECT_EQ(RunCommand(1, revocation, MakeApiKeyRevocation("user")), StatusCode::kNotFound);
}

TEST_F(CommandTest, RetriedKeyAdditionKeepsALaterRevocation) {
  const PendingStatus addition = StartStalledCommand(MakeKeyAddition(1));
  ASSERT_EQ(RunCommand(0, MakeCommand("add"), MakeKeyAddition(2)), StatusCode::kOk);
  ASSERT_EQ(RunCommand(0, MakeCommand("revoke"), MakeApiKeyRevocation("user")), StatusCode::kOk);
  ReleaseStalledCommand();
  EXPECT_EQ(AwaitCode(addition), StatusCode::kConflict);
  EXPECT_TRUE(GetLog(0).ListApiKeys().at(0).is_revoked);
}

TEST_F(CommandTest, KeyChangeFencesACommandOfTheReplacedKeyInAStalledStore) {
  Command command = MakeCommand("stalled");
  command.check_key = [this] {
    return GetLog(2).GetSpecText().empty() ? Status() : Status(StatusCode::kPermissionDenied, "");
  };
  GetStore(2).holds_commits = true;
  const PendingStatus addition = StartCommand(2, command, MakeKeyAddition(1));
  RunFor(0.5);
  const Mutation key_change = MakeSpecUpdate([](std::string& text, MaintenanceRecord&) {
    text = "another key";
    return Status();
  });
  ASSERT_EQ(RunCommand(0, MakeCommand("change", "spec"), key_change), StatusCode::kOk);
  ReleaseStalledCommand();
  EXPECT_EQ(AwaitCode(addition), StatusCode::kPermissionDenied);
  EXPECT_TRUE(GetLog(0).ListApiKeys().empty());
}

TEST_F(CommandTest, AllAttemptsOfACommandApplyItOnce) {
  const Command command = MakeCommand("stalled");
  const PendingStatus first_attempt = StartStalledCommand(MakeDrainUpdate(true));
  EXPECT_EQ(RunCommand(0, command, MakeDrainUpdate(true)), StatusCode::kOk);
  ReleaseStalledCommand();
  EXPECT_EQ(AwaitCode(first_attempt), StatusCode::kOk);
  EXPECT_EQ(RunCommand(1, command, MakeDrainUpdate(true)), StatusCode::kOk);
  EXPECT_EQ(GetLog(1).GetMaintenanceRecord()->drain_count, 1);

  ASSERT_EQ(RunCommand(0, MakeCommand("resume"), MakeDrainUpdate(false)), StatusCode::kOk);
  EXPECT_EQ(RunCommand(1, command, MakeDrainUpdate(true)), StatusCode::kConflict);
  EXPECT_FALSE(GetLog(1).GetMaintenanceRecord()->is_drained);
}

TEST_F(CommandTest, RepeatedKeyAdditionFindsTheKeyOfAnotherCreationTime) {
  const auto make_addition = [](int64_t unix_seconds) {
    return MakeApiKeyAddition("user", unix_seconds,
                              [](int64_t time) { return Digest{static_cast<uint8_t>(time)}; });
  };
  ASSERT_EQ(RunCommand(0, {}, make_addition(1)), StatusCode::kOk);
  EXPECT_EQ(RunCommand(1, {}, make_addition(2)), StatusCode::kOk);
  EXPECT_TRUE(GetLog(1).FindApiKey({1}));
  EXPECT_EQ(RunCommand(1, {}, MakeKeyAddition(3)), StatusCode::kConflict);
}

TEST_F(CommandTest, OnlyOneOfConcurrentCommandsOnAResourceIsApplied) {
  const std::array results = {StartCommand(0, MakeCommand("a"), MakeDrainUpdate(true)),
                              StartCommand(0, MakeCommand("b"), MakeApiKeyRevocation("user")),
                              StartCommand(0, MakeCommand("c", "other"), MakeKeyAddition(1))};
  EXPECT_EQ(AwaitCode(results[0]), StatusCode::kOk);
  EXPECT_EQ(AwaitCode(results[1]), StatusCode::kConflict);
  EXPECT_EQ(AwaitCode(results[2]), StatusCode::kOk);
  EXPECT_FALSE(GetLog(0).ListApiKeys().at(0).is_revoked);
}

TEST_F(CommandTest, RevisionBeyondTheStoreIsAConflict) {
  Command command = MakeCommand("drain");
  *command.expected_revision += 1000;
  EXPECT_EQ(RunCommand(0, command, MakeDrainUpdate(true)), StatusCode::kConflict);
}

TEST_F(CommandTest, ClosedConnectionStopsOnlyACommandWithoutARevision) {
  Command command = MakeCommand("drain");
  command.is_client_connected = [] { return false; };
  EXPECT_EQ(RunCommand(0, command, MakeDrainUpdate(true)), StatusCode::kOk);
  command.id = "resume";
  command.expected_revision.reset();
  EXPECT_EQ(RunCommand(0, command, MakeDrainUpdate(false)), StatusCode::kUnavailable);
  EXPECT_TRUE(GetLog(0).GetMaintenanceRecord()->is_drained);
}

}  // namespace
}  // namespace codedlm::coordinator
