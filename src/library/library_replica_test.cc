#include "library/library_replica.h"

#include <gmock/gmock.h>

#include <array>

#include "base/file.h"
#include "library/library_fixture.h"
#include "library/sqlite_database.h"
#include "testing/fakes/simulated_network.h"
#include "testing/fakes/simulated_task_runner.h"

namespace codedlm::library {
namespace {

using std::chrono::seconds;

class LibraryReplicaTest : public ::testing::Test, protected LibraryFixture {
 protected:
  struct Coordinator {
    Coordinator(LibraryReplicaTest& test, uint32_t id)
        : loop(test.scheduler_, id),
          worker(test.scheduler_, loop, test.pool_, {}),
          transport(test.network_.CreateTransport(loop, {"peers", "peers", {.index = id}})),
          replica(test.directories_[id].GetPath(), test.key, loop, worker) {
      if (test.is_one_station_) {
        replica.AddCoordinators(*transport, id, /*voter_count=*/3);
      } else {
        replica.AddTransport(*transport,
                             [&test](uint32_t peer) { return peer != test.outsider_id_; });
      }
    }

    testing::SimulatedLoop loop;
    testing::SimulatedTaskRunner worker;
    std::unique_ptr<Transport> transport;
    LibraryReplica replica;
  };

  void StartCoordinator(uint32_t id) { coordinators_[id].emplace(*this, id); }

  // Signs a document of several parts, and copies the revision to the directory of `id`.
  void SignRevision(const std::string& word, uint32_t id) {
    SignDocuments({{"a.txt", std::vector<std::string>(300, word + " " + std::string(700, '.'))}});
    CopyRevision(store, id);
  }

  void CopyRevision(LibraryStore& source, uint32_t id) {
    LibraryStore copy(directories_[id].GetPath(), key);
    proto::LibraryMessage message;
    while (copy.GetManifest().version != source.GetManifest().version)
      message = *copy.ExchangeMessage(*source.ExchangeMessage(message));
  }

  bool HasWord(uint32_t id, const std::string& word) const {
    const auto index = coordinators_[id]->replica.GetIndex();
    return index.IsOk() && *index && !(*index)->SearchPassages(word, 1)->passages.empty();
  }

  bool WaitForWord(uint32_t id, const std::string& word) {
    for (int step = 0; step < 60 && !HasWord(id, word); ++step) scheduler_.RunFor(seconds(1));
    return HasWord(id, word);
  }

  ThreadPool pool_{1};
  testing::Scheduler scheduler_{1};
  testing::SimulatedNetwork network_{scheduler_};
  std::array<TemporaryDirectory, 3> directories_;
  std::array<std::optional<Coordinator>, 3> coordinators_;
  uint32_t outsider_id_ = 3;
  bool is_one_station_ = false;
};

TEST_F(LibraryReplicaTest, LatestRevisionReachesACoordinatorThroughAnother) {
  SignRevision("rust", 2);
  SignRevision("blight", 0);
  network_.PartitionNodes(0, 2);
  for (uint32_t id = 0; id < 3; ++id) StartCoordinator(id);
  ASSERT_TRUE(WaitForWord(2, "blight"));
  for (uint32_t id = 0; id < 3; ++id) EXPECT_FALSE(HasWord(id, "rust"));
  EXPECT_EQ(ListReadableEntries(directories_[2].GetPath() / "parts").size(),
            store.GetManifest().part_digests.size());
}

TEST_F(LibraryReplicaTest, PausedSourceIsReplacedAndAnOutsiderGetsNothing) {
  SignRevision("rust", 0);
  outsider_id_ = 2;
  for (uint32_t id = 0; id < 3; ++id) StartCoordinator(id);
  ASSERT_TRUE(WaitForWord(1, "rust"));
  EXPECT_FALSE(WaitForWord(2, "rust"));
  coordinators_[2]->loop.PauseTasks();
  outsider_id_ = 3;
  scheduler_.RunFor(seconds(1));
  coordinators_[0]->loop.PauseTasks();
  coordinators_[2]->loop.ResumeTasks();
  EXPECT_TRUE(WaitForWord(2, "rust"));
}

TEST_F(LibraryReplicaTest, CoordinatorThatMissedARevisionNeverServesItsOwn) {
  is_one_station_ = true;
  SignRevision("rust", 2);
  SignRevision("blight", 1);
  StartCoordinator(2);
  EXPECT_FALSE(WaitForWord(2, "rust"));
  StartCoordinator(1);
  for (int step = 0; step < 10'000 && !HasWord(2, "blight"); ++step) {
    ASSERT_FALSE(HasWord(2, "rust"));
    scheduler_.RunFor(std::chrono::milliseconds(1));
  }
  EXPECT_TRUE(HasWord(2, "blight"));
}

TEST_F(LibraryReplicaTest, FormerRevisionIsServedDuringAnUpdateExceptInARecovery) {
  SignRevision("rust", 0);
  StartCoordinator(0);
  // Returns whether `former_word` is served when the replica has just installed `word`.
  const auto replace_word = [&](const std::string& former_word, const std::string& word,
                                bool is_recovery) {
    EXPECT_TRUE(WaitForWord(0, former_word));
    SignDocuments({{"a.txt", {word}}});
    proto::LibraryMessage reply;
    bool is_former_revision_served = false;
    for (int step = 0; step < 10 && reply.version() != store.GetManifest().version; ++step) {
      coordinators_[0]->replica.ExchangeMessage(
          *store.ExchangeMessage(reply), is_recovery, [&](Result<proto::LibraryMessage> result) {
            reply = *result;
            is_former_revision_served = coordinators_[0]->replica.GetIndex().IsOk();
          });
      scheduler_.RunFor(seconds(1));
    }
    return is_former_revision_served;
  };
  EXPECT_FALSE(replace_word("rust", "blight", /*is_recovery=*/true));
  EXPECT_TRUE(replace_word("blight", "mildew", /*is_recovery=*/false));
}

TEST_F(LibraryReplicaTest, CopyIsTheOnlyOneUntilAnotherCoordinatorHasFetchedIt) {
  is_one_station_ = true;
  SignRevision("rust", 2);
  for (uint32_t id = 0; id < 3; ++id) StartCoordinator(id);
  const LibraryReplica& replica = coordinators_[2]->replica;
  for (int step = 0; step < 100'000 && !replica.HasOnlyCopy(); ++step)
    scheduler_.RunFor(std::chrono::microseconds(100));
  EXPECT_TRUE(replica.HasOnlyCopy());
  ASSERT_TRUE(WaitForWord(0, "rust"));
  scheduler_.RunFor(seconds(2));
  EXPECT_FALSE(replica.HasOnlyCopy());
}

TEST_F(LibraryReplicaTest, OnlyAnIntactCopyReportsAnEmptyLibrary) {
  is_one_station_ = true;
  ASSERT_TRUE(WriteFileAtomically(directories_[0].GetPath() / "manifest", {ViewBytes("x")}).IsOk());
  for (uint32_t id = 0; id < 2; ++id) StartCoordinator(id);
  scheduler_.RunFor(seconds(5));
  EXPECT_FALSE(coordinators_[0]->replica.GetIndex().IsOk());
  EXPECT_TRUE(coordinators_[1]->replica.GetIndex().IsOk());
}

TEST_F(LibraryReplicaTest, NoBitFlipInTheIndexChangesAResult) {
  SignDocuments({{"a.txt", {"atrazine dose"}}, {"b.txt", {"paraquat dose"}}, {"c.txt", {"lime"}}});
  const PassageIndex index(directory.GetPath());
  ASSERT_TRUE(index.UpdateIndex(store).IsOk());
  const std::filesystem::path path = directory.GetPath() / "index-2.sqlite";
  const Bytes bytes = *ReadFile(path);
  const File file = *File::OpenForUpdate(path);
  size_t error_count = 0;
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    if (bytes[offset] == 0) continue;
    ASSERT_TRUE(
        file.WriteBytes(offset, std::array<uint8_t, 1>{static_cast<uint8_t>(bytes[offset] ^ 2)})
            .IsOk());
    const Result<SearchResult> result = index.SearchPassages("paraquat dose", 1);
    if (result.IsOk()) {
      ASSERT_EQ(result->passages.size(), 1) << offset;
      ASSERT_EQ(result->passages[0].document_name, "b.txt") << offset;
    } else {
      ASSERT_EQ(result.GetStatus().GetCode(), StatusCode::kCorruption) << offset;
      ++error_count;
    }
    ASSERT_TRUE(file.WriteBytes(offset, ByteView(bytes).subspan(offset, 1)).IsOk());
  }
  EXPECT_GT(error_count, 100);
}

TEST_F(LibraryReplicaTest, RemovedWordsAndFormerIndexesLeaveTheDisk) {
  const PassageIndex index(directory.GetPath());
  ASSERT_TRUE(
      WriteFileAtomically(directory.GetPath() / "index-1.sqlite", {ViewBytes("91800")}).IsOk());
  SignDocuments({{"a.txt", {"debt 91800"}}, {"b.txt", {"lime"}}});
  ASSERT_TRUE(index.UpdateIndex(store).IsOk());
  SignDocuments({{"b.txt", {"lime"}}});
  ASSERT_TRUE(index.UpdateIndex(store).IsOk());
  EXPECT_EQ(index.SearchPassages("lime", 1)->passages.size(), 1);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.GetPath())) {
    if (!entry.is_regular_file()) continue;
    EXPECT_EQ(ViewText(*ReadFile(entry.path())).find("91800"), std::string::npos) << entry.path();
  }
}

TEST_F(LibraryReplicaTest, LetterOfANutrientIsAKeyword) {
  SignDocuments({{"a.txt", {"P dose: it's 40"}}, {"b.txt", {"N dose: 120"}}, {"c.txt", {"d'eau"}}});
  const PassageIndex index(directory.GetPath());
  ASSERT_TRUE(index.UpdateIndex(store).IsOk());
  EXPECT_EQ(index.SearchPassages("What's the N dose?", 1)->passages.at(0).document_name, "b.txt");
  EXPECT_TRUE(index.SearchPassages("2,4-D or S", 1)->passages.empty());
}

TEST_F(LibraryReplicaTest, DamagedPartAndIndexAreReplaced) {
  SignRevision("rust", 0);
  std::filesystem::copy(directories_[0].GetPath(), directories_[1].GetPath(),
                        std::filesystem::copy_options::recursive);
  const std::string garbage(5000, 'x');
  for (const auto& path : {ListReadableEntries(directories_[1].GetPath() / "parts")[0],
                           directories_[1].GetPath() / "index-2.sqlite"}) {
    ASSERT_TRUE(WriteFileAtomically(path, {ViewBytes(garbage)}).IsOk());
  }
  StartCoordinator(1);
  scheduler_.RunFor(seconds(20));
  EXPECT_EQ(coordinators_[1]->replica.GetIndex().GetStatus().GetCode(), StatusCode::kUnavailable);
  StartCoordinator(0);
  EXPECT_TRUE(WaitForWord(1, "rust"));
}

TEST_F(LibraryReplicaTest, FormerIndexIsNotServedAfterItsUpdateHasFailed) {
  SignRevision("rust", 1);
  StartCoordinator(1);
  ASSERT_TRUE(WaitForWord(1, "rust"));
  {
    auto writer = SqliteDatabase::Open(directories_[1].GetPath() / "index-2.sqlite", false);
    ASSERT_TRUE(writer->RunScript("BEGIN IMMEDIATE").IsOk());
    SignRevision("blight", 0);
    StartCoordinator(0);
    scheduler_.RunFor(seconds(4));
    EXPECT_EQ(coordinators_[1]->replica.GetIndex().GetStatus().GetCode(), StatusCode::kUnavailable);
  }
  EXPECT_TRUE(WaitForWord(1, "blight"));
}

TEST_F(LibraryReplicaTest, ConflictingRevisionReplacesNothingUntilOneDescendsFromBoth) {
  SignRevision("rust", 1);
  LibraryStore backup(directories_[1].GetPath(), key);
  SignRevision("blight", 0);
  std::vector<std::string> parts;
  const auto document = EncodeDocument("b.txt", {"mildew"}, parts);
  ASSERT_TRUE(backup.SignRevision(*key, {document}, parts, 1000).IsOk());
  for (uint32_t id = 0; id < 2; ++id) StartCoordinator(id);
  scheduler_.RunFor(seconds(60));
  EXPECT_TRUE(HasWord(0, "blight"));
  EXPECT_TRUE(HasWord(1, "mildew"));

  parts.clear();
  const auto kept_document = EncodeDocument("c.txt", {"smut"}, parts);
  ASSERT_TRUE(store.SignRevision(*key, {kept_document}, parts, 0, {backup.GetManifest()}).IsOk());
  CopyRevision(store, 2);
  StartCoordinator(2);
  for (uint32_t id = 0; id < 2; ++id) EXPECT_TRUE(WaitForWord(id, "smut"));
}

TEST_F(LibraryReplicaTest, NoRevisionIsServedBesideAConflictEvenAfterADiskIsErased) {
  is_one_station_ = true;
  SignRevision("rust", 2);
  LibraryStore backup(directories_[2].GetPath(), key);
  SignRevision("blight", 0);
  CopyRevision(store, 1);
  std::vector<std::string> parts;
  const auto document = EncodeDocument("a.txt", {"rust"}, parts);
  ASSERT_TRUE(backup.SignRevision(*key, {document}, parts, 1000).IsOk());
  for (uint32_t id = 0; id < 3; ++id) StartCoordinator(id);
  EXPECT_FALSE(WaitForWord(2, "rust"));
  coordinators_[1].reset();
  std::filesystem::remove_all(directories_[1].GetPath());
  CopyRevision(backup, 1);  // An empty voter fetches from either peer.
  StartCoordinator(1);
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_FALSE(WaitForWord(id, "rust")) << id;
    EXPECT_THAT(coordinators_[id]->replica.GetIndex().GetStatus().GetMessage(),
                ::testing::HasSubstr("library sync"));
  }
  ASSERT_TRUE(store
                  .SignRevision(*key, {store.GetManifest().content.documents(0)}, {}, 2000,
                                {backup.GetManifest()})
                  .IsOk());
  coordinators_[0].reset();
  CopyRevision(store, 0);
  StartCoordinator(0);
  for (uint32_t id = 0; id < 3; ++id) EXPECT_TRUE(WaitForWord(id, "blight")) << id;
}

TEST_F(LibraryReplicaTest, PendingRevisionIsDiscardedWhenAConflictingOneIsInstalled) {
  LibraryStore backup(directories_[1].GetPath(), key);
  std::vector<std::string> parts;
  const auto document = EncodeDocument("b.txt", {"mildew"}, parts);
  ASSERT_TRUE(backup.SignRevision(*key, {document}, parts, 1000).IsOk());
  proto::LibraryMessage message;
  message.set_signed_manifest(backup.GetManifest().signed_bytes);
  ASSERT_TRUE(*store.MergeData(message));
  SignDocuments({{"a.txt", {"rust"}}});
  EXPECT_EQ(store.MergeData(message).GetStatus().GetCode(), StatusCode::kConflict);
  message.clear_signed_manifest();
  message.add_parts(parts[0]);
  EXPECT_FALSE(*store.MergeData(message));
  EXPECT_EQ(store.GetManifest().content.revision(), 1);
}

TEST_F(LibraryReplicaTest, AncestorThatIsNoLongerListedIsStillReplaced) {
  SignDocuments({});
  std::vector<Manifest> manifests(1100);
  for (size_t index = 0; index < manifests.size(); ++index) {
    manifests[index].content.set_revision(index + 2);
    manifests[index].version = fmt::format("{:020}-{:064}", index + 2, 0);
  }
  manifests.push_back(store.GetManifest());
  ASSERT_TRUE(store.SignRevision(*key, {}, {}, 0, manifests).IsOk());
  SignDocuments({});
  EXPECT_EQ(store.GetManifest().content.ancestor_ids_size(), 1000);
  for (const Manifest& manifest : manifests)
    EXPECT_TRUE(DescendsFrom(store.GetManifest(), manifest));
  EXPECT_FALSE(DescendsFrom(store.GetManifest(), {.version = fmt::format("{:020}-f", 500)}));
}

TEST_F(LibraryReplicaTest, StoreRefusesAnEarlierRevisionAndAnotherKey) {
  SignDocuments({});
  proto::LibraryMessage message;
  message.set_signed_manifest(store.GetManifest().signed_bytes);
  SignDocuments({});
  EXPECT_FALSE(*store.MergeData(message));
  EXPECT_EQ(LibraryStore(directory.GetPath(), key).GetManifest().content.revision(), 2);

  LibraryFixture other;
  for (int count = 0; count < 3; ++count) other.SignDocuments({});
  message.set_signed_manifest(other.store.GetManifest().signed_bytes);
  EXPECT_EQ(store.MergeData(message).GetStatus().GetCode(), StatusCode::kPermissionDenied);
  message.clear_signed_manifest();
  message.add_parts("unlisted");
  EXPECT_FALSE(*store.MergeData(message));
}

}  // namespace
}  // namespace codedlm::library
