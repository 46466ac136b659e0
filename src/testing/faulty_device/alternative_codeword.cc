#include "testing/faulty_device/alternative_codeword.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <span>
#include <tuple>
#include <utility>

#include "base/random.h"

namespace codedlm::testing {
namespace {

using Vector = std::vector<int64_t>;

// Keeps the wrong result within the range of plausible ones, and all products within int64.
constexpr int64_t kMaxMagnitude = 1 << 24;

int64_t ComputeDotProduct(std::span<const int8_t> row, const Vector& vector) {
  return std::inner_product(row.begin(), row.end(), vector.begin(), int64_t{0});
}

// Replaces `basis` with a basis of its vectors' combinations that are orthogonal to `row`. Returns
// false if a value would exceed kMaxMagnitude.
bool RestrictBasis(std::span<const int8_t> row, std::vector<Vector>& basis) {
  // Any k rows of an MDS generator are independent, so there is a pivot.
  const auto position = std::find_if(basis.begin(), basis.end(), [&](const Vector& vector) {
    return ComputeDotProduct(row, vector) != 0;
  });
  const Vector pivot = std::move(*position);
  basis.erase(position);
  const int64_t pivot_product = ComputeDotProduct(row, pivot);
  for (Vector& vector : basis) {
    const int64_t product = ComputeDotProduct(row, vector);
    int64_t divisor = 0;
    for (size_t index = 0; index < vector.size(); ++index) {
      vector[index] = vector[index] * pivot_product - pivot[index] * product;
      divisor = std::gcd(divisor, vector[index]);
    }
    for (int64_t& value : vector) {
      value /= std::max<int64_t>(divisor, 1);
      if (std::abs(value) > kMaxMagnitude) return false;
    }
  }
  return true;
}

// Returns an empty vector if the result is too large.
Vector FindOrthogonalVector(const coding::Code& code, std::vector<uint32_t> roles) {
  const uint32_t size = code.GetDataShardCount();
  std::vector<Vector> basis(size, Vector(size));
  for (uint32_t index = 0; index < size; ++index) basis[index][index] = 1;
  // Systematic roles first: they only remove a unit vector.
  std::sort(roles.begin(), roles.end());
  for (const uint32_t role : roles) {
    if (!RestrictBasis(code.GetGeneratorRow(role), basis)) return {};
  }
  return basis.front();
}

}  // namespace

std::vector<int64_t> ComputeAlternativeCodeword(const coding::Code& code, uint32_t rotation,
                                                coding::SlotMask colluders, uint64_t seed) {
  std::vector<uint32_t> roles(code.GetDeviceCount());
  std::iota(roles.begin(), roles.end(), 0);
  const auto get_rank = [&](uint32_t role, bool prefers_systematic) {
    return std::tuple(coding::HasSlot(colluders, code.GetSlot(role, rotation)),
                      prefers_systematic && code.IsParityRole(role),
                      SplitMix64::ComputeOutput(seed, role));
  };
  // Each parity role among the k - 1 enlarges the values. With few of them, they always fit.
  Vector difference;
  for (int attempt = 0; difference.empty(); ++attempt) {
    if (attempt == 2) colluders = 0;
    std::sort(roles.begin(), roles.end(), [&](uint32_t left, uint32_t right) {
      return get_rank(left, attempt > 0) < get_rank(right, attempt > 0);
    });
    difference =
        FindOrthogonalVector(code, {roles.begin(), roles.begin() + code.GetDataShardCount() - 1});
  }
  Vector shares;
  for (uint32_t slot = 0; slot < code.GetDeviceCount(); ++slot) {
    shares.push_back(
        ComputeDotProduct(code.GetGeneratorRow(code.GetRole(slot, rotation)), difference));
  }
  return shares;
}

}  // namespace codedlm::testing
