#include "coordinator/cache/provenance.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

TEST(ProvenanceTest, IsRevokedExactlyIfAProducerHasFailedSince) {
  struct Item {
    Provenance provenance;
    std::set<uint32_t> producers;
    bool is_revoked = false;
  };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SplitMix64 random(seed);
    FailureCounts failures;
    std::vector<Item> items(1);
    for (int step = 0; step < 40; ++step) {
      const uint32_t id = random.DrawBelow(5);
      if (random.DrawBelow(8) == 0) {
        failures.RaiseCount(id, failures.GetCount(id) + 1);
        for (Item& item : items) item.is_revoked |= item.producers.contains(id);
      }
      Item item = items[random.DrawBelow(items.size())];
      const Item& source = items[random.DrawBelow(items.size())];
      item.provenance.AddSource(source.provenance);
      item.provenance.AddProducer(id, failures);
      item.provenance = Provenance::Decode(item.provenance.GetStamps());
      item.producers.insert(source.producers.begin(), source.producers.end());
      item.producers.insert(id);
      item.is_revoked |= source.is_revoked;
      items.push_back(item);
    }
    for (const Item& item : items)
      ASSERT_EQ(item.provenance.IsRevoked(failures), item.is_revoked) << "seed " << seed;
  }
}

TEST(ProvenanceTest, DataWithoutStampsIsRevokedByAnyFailure) {
  FailureCounts failures;
  EXPECT_FALSE(Provenance::Decode({}).IsRevoked(failures));
  failures.RaiseCount(2, 1);
  EXPECT_TRUE(Provenance::Decode({}).IsRevoked(failures));
  EXPECT_FALSE(Provenance::MakeForAllProducers(failures).IsRevoked(failures));
}

}  // namespace
}  // namespace codedlm::coordinator
