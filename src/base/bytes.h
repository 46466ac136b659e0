#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

namespace codedlm {

static_assert(std::endian::native == std::endian::little, "files and frames are little-endian");

// Allocates at cache-line alignment, and leaves new elements uninitialized unless given a value.
template <typename T>
struct BufferAllocator {
  // NOLINTBEGIN(readability-identifier-naming): the standard library fixes these names.
  using value_type = T;
  static constexpr std::align_val_t kAlignment{64};

  BufferAllocator() = default;
  template <typename U>
  explicit BufferAllocator(const BufferAllocator<U>& /*other*/) {}

  T* allocate(size_t count) {
    return static_cast<T*>(::operator new(count * sizeof(T), kAlignment));
  }
  void deallocate(T* pointer, size_t /*count*/) { ::operator delete(pointer, kAlignment); }
  template <typename U>
  void construct(U* pointer) {
    ::new (static_cast<void*>(pointer)) U;
  }
  bool operator==(const BufferAllocator&) const = default;
  // NOLINTEND(readability-identifier-naming)
};

// Tensor storage. `Buffer<T>(count)` and `resize(count)` do not zero the new elements.
template <typename T>
using Buffer = std::vector<T, BufferAllocator<T>>;

using Bytes = Buffer<uint8_t>;
using ByteView = std::span<const uint8_t>;
using SharedBytes = std::shared_ptr<const Bytes>;

// Views the object representation of a contiguous range of integers or characters.
template <typename Range>
ByteView ViewBytes(const Range& range) {
  return {reinterpret_cast<const uint8_t*>(std::data(range)),
          std::size(range) * sizeof(*std::data(range))};
}

inline std::string_view ViewText(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Views `bytes`, which must be aligned for T, as whole elements of T.
template <typename T>
std::span<const T> ViewElements(ByteView bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

// Unlike Bytes::insert, which copies element by element through the allocator, this is a memcpy.
inline void AppendBytes(Bytes& destination, ByteView source) {
  const size_t offset = destination.size();
  destination.resize(offset + source.size());
  std::copy(source.begin(), source.end(), destination.data() + offset);
}

inline Bytes CopyBytes(ByteView source) {
  Bytes copy;
  AppendBytes(copy, source);
  return copy;
}

inline SharedBytes MakeSharedBytes(Bytes bytes) {
  return std::make_shared<const Bytes>(std::move(bytes));
}

template <typename T>
constexpr T DivideRoundingUp(T dividend, std::type_identity_t<T> divisor) {
  return (dividend + divisor - 1) / divisor;
}

template <typename T>
constexpr T RoundUp(T value, std::type_identity_t<T> multiple) {
  return DivideRoundingUp(value, multiple) * multiple;
}

}  // namespace codedlm
