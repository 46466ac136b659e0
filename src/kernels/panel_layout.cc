#include "kernels/panel_layout.h"

#include <bit>
#include <cstring>

namespace codedlm::kernels::internal {
namespace {

// Generic vectors compile to SSE2 or NEON.
using WordVector [[gnu::vector_size(16)]] = uint32_t;
using ByteVector [[gnu::vector_size(16)]] = uint8_t;

// One step of 4 rows.
constexpr size_t kQuadRows = 4;
struct Quad {
  WordVector first, second, third, fourth;
};

WordVector LoadVector(const void* source) {
  WordVector vector;
  std::memcpy(&vector, source, sizeof(vector));
  return vector;
}

void StoreVector(WordVector vector, void* destination) {
  std::memcpy(destination, &vector, sizeof(vector));
}

template <typename Byte>
Quad LoadQuad(const Byte* source, size_t stride) {
  return {LoadVector(source), LoadVector(source + stride), LoadVector(source + 2 * stride),
          LoadVector(source + 3 * stride)};
}

template <typename Byte>
void StoreQuad(const Quad& quad, Byte* destination, size_t stride) {
  StoreVector(quad.first, destination);
  StoreVector(quad.second, destination + stride);
  StoreVector(quad.third, destination + 2 * stride);
  StoreVector(quad.fourth, destination + 3 * stride);
}

Quad TransposeWords(const Quad& quad) {
  const WordVector top_left = __builtin_shufflevector(quad.first, quad.second, 0, 4, 1, 5);
  const WordVector top_right = __builtin_shufflevector(quad.first, quad.second, 2, 6, 3, 7);
  const WordVector bottom_left = __builtin_shufflevector(quad.third, quad.fourth, 0, 4, 1, 5);
  const WordVector bottom_right = __builtin_shufflevector(quad.third, quad.fourth, 2, 6, 3, 7);
  return {__builtin_shufflevector(top_left, bottom_left, 0, 1, 4, 5),
          __builtin_shufflevector(top_left, bottom_left, 2, 3, 6, 7),
          __builtin_shufflevector(top_right, bottom_right, 0, 1, 4, 5),
          __builtin_shufflevector(top_right, bottom_right, 2, 3, 6, 7)};
}

WordVector JoinNibbles(WordVector low, WordVector high) {
  return (low & 0x0f0f0f0fU) | ((high << 4) & 0xf0f0f0f0U);
}

WordVector SignExtendLowNibbles(WordVector words) {
  const WordVector biased = (words & 0x0f0f0f0fU) ^ 0x08080808U;
  return reinterpret_cast<WordVector>(reinterpret_cast<ByteVector>(biased) - 8);
}

constexpr size_t kFiveBitLineCount = GetPanelSize(kMaxBlockColumns, 5) / kLineSize;
using BlockWords = std::array<WordVector, kMaxBlockColumns / kWordSize>;

WordVector AddToBytes(WordVector words, int addend) {
  return reinterpret_cast<WordVector>(reinterpret_cast<ByteVector>(words) +
                                      static_cast<uint8_t>(addend));
}

constexpr uint32_t RepeatByte(uint8_t byte) { return byte * 0x01010101U; }

void PackFiveBitPanel(const int8_t* values, size_t column_count, uint8_t* panel) {
  for (size_t column = 0; column < column_count; column += kMaxBlockColumns) {
    for (size_t row = 0; row < kPanelRows; row += kQuadRows) {
      const int8_t* source = values + row * column_count + column;
      const auto words = std::bit_cast<BlockWords>(
          std::array{TransposeWords(LoadQuad(source, column_count)),
                     TransposeWords(LoadQuad(source + kStepColumns, column_count))});
      std::array<WordVector, kFiveBitLineCount> lines = {};
      CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
        lines[field.line] |= (AddToBytes(words[field.word], kFiveBitBias) & RepeatByte(field.mask))
                             << field.shift;
      }
      for (size_t line = 0; line < lines.size(); ++line) {
        StoreVector(lines[line], panel + line * kLineSize + row * kWordSize);
      }
    }
    panel += kFiveBitLineCount * kLineSize;
  }
}

void UnpackFiveBitPanel(const uint8_t* panel, size_t column_count, int8_t* values) {
  for (size_t column = 0; column < column_count; column += kMaxBlockColumns) {
    for (size_t row = 0; row < kPanelRows; row += kQuadRows) {
      BlockWords words = {};
      CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
        const WordVector line = LoadVector(panel + field.line * kLineSize + row * kWordSize);
        words[field.word] |= line >> field.shift & RepeatByte(field.mask);
      }
      for (WordVector& word : words) word = AddToBytes(word, -kFiveBitBias);
      const auto steps = std::bit_cast<std::array<Quad, 2>>(words);
      int8_t* destination = values + row * column_count + column;
      StoreQuad(TransposeWords(steps[0]), destination, column_count);
      StoreQuad(TransposeWords(steps[1]), destination + kStepColumns, column_count);
    }
    panel += kFiveBitLineCount * kLineSize;
  }
}

}  // namespace

void PackPanel(const int8_t* values, size_t padded_column_count, int plane_bits, uint8_t* panel) {
  if (plane_bits == 5) return PackFiveBitPanel(values, padded_column_count, panel);
  for (size_t column = 0; column < padded_column_count; column += kStepColumns) {
    for (size_t row = 0; row < kPanelRows; row += kQuadRows) {
      const Quad words = TransposeWords(
          LoadQuad(values + row * padded_column_count + column, padded_column_count));
      uint8_t* line = panel + row * kWordSize;
      if (plane_bits == 8) {
        StoreQuad(words, line, kLineSize);
      } else {
        StoreVector(JoinNibbles(words.first, words.second), line);
        StoreVector(JoinNibbles(words.third, words.fourth), line + kLineSize);
      }
    }
    panel += GetPanelSize(kStepColumns, plane_bits);
  }
}

void UnpackPanel(const uint8_t* panel, size_t padded_column_count, int plane_bits, int8_t* values) {
  if (plane_bits == 5) return UnpackFiveBitPanel(panel, padded_column_count, values);
  for (size_t column = 0; column < padded_column_count; column += kStepColumns) {
    for (size_t row = 0; row < kPanelRows; row += kQuadRows) {
      const uint8_t* line = panel + row * kWordSize;
      Quad words;
      if (plane_bits == 8) {
        words = LoadQuad(line, kLineSize);
      } else {
        const WordVector left = LoadVector(line);
        const WordVector right = LoadVector(line + kLineSize);
        words = {SignExtendLowNibbles(left), SignExtendLowNibbles(left >> 4),
                 SignExtendLowNibbles(right), SignExtendLowNibbles(right >> 4)};
      }
      StoreQuad(TransposeWords(words), values + row * padded_column_count + column,
                padded_column_count);
    }
    panel += GetPanelSize(kStepColumns, plane_bits);
  }
}

}  // namespace codedlm::kernels::internal
