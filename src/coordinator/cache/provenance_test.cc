#include "coordinator/cache/provenance.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

TEST(ProvenanceTest, IsRevokedExactlyIfAProducerHasFailedOrChangedItsEpochSince) {
  struct Item {
    Provenance provenance;
    std::set<uint32_t> producers;
    bool is_revoked = false;
  };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SplitMix64 random(seed);
    FailureCounts failures;
    std::vector<uint64_t> epochs(5, FailureCounts::kInitialEpoch);
    failures.ApplyLedger(epochs, 0);
    std::vector<Item> items(1);
    for (int step = 0; step < 40; ++step) {
      const uint32_t id = random.DrawBelow(5);
      if (random.DrawBelow(8) == 0) {
        if (random.DrawBelow(2) == 0) {
          failures.RaiseCount(id, failures.GetCount(id) + 1);
        } else {
          epochs[id] = random.DrawBelow(3) == 0 ? FailureCounts::kNoEpoch : 2 + step;
          failures.ApplyLedger(epochs, 0);
        }
        for (Item& item : items) item.is_revoked |= item.producers.contains(id);
      }
      Item item = items[random.DrawBelow(items.size())];
      const Item& source = items[random.DrawBelow(items.size())];
      item.provenance.AddSource(source.provenance);
      item.provenance.AddProducer(id, failures);
      item.provenance =
          Provenance::Decode(item.provenance.GetStamps(), item.provenance.GetEpochs());
      item.producers.insert(source.producers.begin(), source.producers.end());
      item.producers.insert(id);
      item.is_revoked |= source.is_revoked || epochs[id] == FailureCounts::kNoEpoch;
      items.push_back(item);
    }
    for (const Item& item : items)
      ASSERT_EQ(item.provenance.IsRevoked(failures), item.is_revoked) << "seed " << seed;
  }
}

TEST(ProvenanceTest, DataOfThePreviousReleaseIsValidOnlyInTheInitialEpoch) {
  const Provenance provenance = Provenance::Decode(std::vector<uint32_t>{0, 1}, {});
  FailureCounts failures;
  EXPECT_TRUE(provenance.IsRevoked(failures)) << "the ledger is unknown";
  failures.ApplyLedger(std::vector<uint64_t>{7, FailureCounts::kInitialEpoch}, 0);
  EXPECT_FALSE(provenance.IsRevoked(failures));
  failures.ApplyLedger(std::vector<uint64_t>{7, 7}, 0);
  EXPECT_TRUE(provenance.IsRevoked(failures));
}

TEST(ProvenanceTest, MalformedProvenanceIsRevoked) {
  FailureCounts failures;
  failures.ApplyLedger(std::vector(32, FailureCounts::kInitialEpoch), 0);
  for (const std::vector<uint32_t>& stamps :
       std::vector<std::vector<uint32_t>>{{}, {0, 0}, std::vector<uint32_t>(33, 1)})
    EXPECT_TRUE(Provenance::Decode(stamps, {}).IsRevoked(failures)) << stamps.size();
  EXPECT_TRUE(Provenance::Decode(std::vector<uint32_t>{1, 1}, std::vector<uint64_t>{1})
                  .IsRevoked(failures));
}

}  // namespace
}  // namespace codedlm::coordinator
