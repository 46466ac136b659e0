#include "coordinator/self_check/code_image.h"

#include <elf.h>
#include <gmock/gmock.h>

#include "base/file.h"
#include "base/random.h"
#include "base/temporary_directory.h"
#include "coordinator/self_check/stored_digests.h"

namespace codedlm::coordinator {
namespace {

// Writes to this process's private copy of a read-only page.
void FlipReadOnlyBit(const uint8_t* address) {
  const Result<File> memory = File::OpenForUpdate("/proc/self/mem");
  const std::array byte = {static_cast<uint8_t>(*address ^ 1)};
  ASSERT_TRUE(memory->WriteBytes(reinterpret_cast<uintptr_t>(address), byte).IsOk());
}

// The padding of the ELF identification, which nothing reads.
const uint8_t* GetUnusedByte(const CodeImage::Object& object) {
  return &object.segments.front().bytes[12];
}

TEST(CodeImageTest, ChecksumDetectsEveryFlippedBitAndRandomPairs) {
  SplitMix64 random(1);
  Bytes bytes(1000);
  for (uint8_t& byte : bytes) byte = random.DrawBits();
  const ByteView view = ByteView(bytes).subspan(3);
  const uint64_t expected = ComputeCodeChecksum(view);
  const auto flip_bit = [&](size_t bit) { bytes[3 + bit / 8] ^= 1 << bit % 8; };
  for (size_t bit = 0; bit < 8 * view.size(); ++bit) {
    const size_t other_bit = (bit + 1 + random.DrawBelow(500)) % (8 * view.size());
    flip_bit(bit);
    ASSERT_NE(ComputeCodeChecksum(view), expected) << bit;
    flip_bit(other_bit);
    ASSERT_NE(ComputeCodeChecksum(view), expected) << bit << " and " << other_bit;
    flip_bit(bit);
    flip_bit(other_bit);
  }
}

TEST(CodeImageTest, CoversCodeConstantsVtablesAndLibraries) {
  const CodeImage image = CodeImage::Capture();
  const auto is_covered = [&](const void* address) {
    return std::ranges::any_of(image.GetObjects(), [&](const CodeImage::Object& object) {
      return std::ranges::any_of(object.segments, [&](const CodeImage::Segment& segment) {
        return address >= segment.bytes.data() && address < std::to_address(segment.bytes.end());
      });
    });
  };
  EXPECT_TRUE(is_covered(reinterpret_cast<const void*>(&ComputeCodeChecksum)));
  EXPECT_TRUE(is_covered(reinterpret_cast<const void*>(&std::strlen)));
  EXPECT_TRUE(is_covered("a constant"));
  EXPECT_TRUE(is_covered(*reinterpret_cast<const void* const*>(this))) << "the vtable";
  EXPECT_FALSE(is_covered(&image));
}

TEST(CodeImageTest, FlipInAnyObjectIsDetectedAndDroppedWithItsPage) {
  const CodeImage image = CodeImage::Capture();
  for (const CodeImage::Object& object : image.GetObjects()) {
    FlipReadOnlyBit(GetUnusedByte(object));
    EXPECT_THAT(image.VerifyChecksums().GetMessage(), ::testing::HasSubstr(object.path.string()));
    EXPECT_FALSE(image.IsIntact());
    FlipReadOnlyBit(GetUnusedByte(object));
    EXPECT_TRUE(image.IsIntact());
    EXPECT_TRUE(image.VerifyChecksums().IsOk());
  }
  FlipReadOnlyBit(GetUnusedByte(image.GetObjects().front()));
  image.DropCachedPages();
  EXPECT_TRUE(image.VerifyChecksums().IsOk());
}

TEST(StoredDigestsTest, LibraryThatWasDamagedBeforeTheCaptureIsDetected) {
  const TemporaryDirectory directory;
  const std::filesystem::path record_path = directory.GetPath() / "record";
  const CodeImage image = CodeImage::Capture();
  const CodeImage::Object& library = image.GetObjects().back();
  ASSERT_TRUE(VerifyLibraryChecksums(image, record_path).IsOk());
  FlipReadOnlyBit(GetUnusedByte(library));
  const CodeImage damaged_image = CodeImage::Capture();
  FlipReadOnlyBit(GetUnusedByte(library));
  for (int start = 0; start < 2; ++start) {
    EXPECT_THAT(VerifyLibraryChecksums(damaged_image, record_path).GetMessage(),
                ::testing::HasSubstr(library.path.string()));
  }
  EXPECT_TRUE(VerifyLibraryChecksums(image, record_path).IsOk());
}

TEST(StoredDigestsTest, LibraryThatWasStrippedAgainIsANewLibrary) {
  const TemporaryDirectory directory;
  const std::filesystem::path record_path = directory.GetPath() / "record";
  const CodeImage image = CodeImage::Capture();
  ASSERT_TRUE(VerifyLibraryChecksums(image, record_path).IsOk());
  const uint8_t* offset_byte =
      image.GetObjects().back().segments[0].bytes.data() + offsetof(Elf64_Ehdr, e_shoff);
  FlipReadOnlyBit(offset_byte);
  EXPECT_EQ(VerifyLibraryChecksums(CodeImage::Capture(), record_path).GetMessage(), "");
  FlipReadOnlyBit(offset_byte);
}

TEST(StoredDigestsTest, DamagedOrUnwritableRecordFailsNoLibrary) {
  const TemporaryDirectory directory;
  const std::filesystem::path record_path = directory.GetPath() / "record";
  const CodeImage image = CodeImage::Capture();
  EXPECT_TRUE(VerifyLibraryChecksums(image, record_path / "absent" / "record").IsOk());
  ASSERT_TRUE(VerifyLibraryChecksums(image, record_path).IsOk());
  const Bytes record = *ReadFile(record_path);
  SplitMix64 random(1);
  for (int trial = 0; trial < 20; ++trial) {
    Bytes damaged_record = record;
    damaged_record[random.DrawBelow(record.size())] ^= 1 << random.DrawBelow(8);
    ASSERT_TRUE(WriteFileAtomically(record_path, {damaged_record}).IsOk());
    EXPECT_TRUE(VerifyLibraryChecksums(image, record_path).IsOk());
    EXPECT_EQ(*ReadFile(record_path), record);
  }
}

TEST(StoredDigestsTest, ProgramWithoutAStampFails) {
  EXPECT_THAT(VerifyProgramStamp().GetMessage(), ::testing::HasSubstr("built with unstamped"));
}

}  // namespace
}  // namespace codedlm::coordinator
