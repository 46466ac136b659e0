// A plugin of qemu-aarch64 that samples the timed loop of a Google Benchmark program. Its one
// argument is `output=PATH`.
//
// The library reads its thread's CPU clock before and after each timed loop. At the second reading
// the plugin replaces the file, so the file ends up describing the run that the program reports.
// Its first line is the loop's instruction count. Each further line is a window of consecutively
// executed instructions, as decimal words.

#include <cstdint>
#include <cstring>
#include <deque>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

// Version 1 of the plugin interface, as in qemu 7.2. Debian 12 has no package with its header.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
int qemu_plugin_version = 1;
size_t qemu_plugin_tb_n_insns(const void* block);
void* qemu_plugin_tb_get_insn(const void* block, size_t index);
const void* qemu_plugin_insn_data(const void* instruction);
void qemu_plugin_register_vcpu_tb_trans_cb(uint64_t plugin, void (*)(uint64_t plugin, void* block));
void qemu_plugin_register_vcpu_tb_exec_cb(void* block, void (*)(unsigned thread, void* context),
                                          int flags, void* context);
void qemu_plugin_register_vcpu_syscall_cb(uint64_t plugin,
                                          void (*)(uint64_t plugin, unsigned thread, int64_t number,
                                                   uint64_t, uint64_t, uint64_t, uint64_t, uint64_t,
                                                   uint64_t, uint64_t, uint64_t));
}
// NOLINTEND(readability-identifier-naming)

namespace codedlm::testing {
namespace {

constexpr int64_t kClockGettimeNumber = 113;
constexpr uint64_t kThreadCpuClockId = 3;
constexpr uint64_t kWindowCount = 64;
constexpr uint64_t kWindowInstructionCount = 1500;

using BasicBlock = std::vector<uint32_t>;

// Only the guest's main thread, which has the index 0, is traced.
struct Tracer {
  std::string output_path;
  std::deque<BasicBlock> blocks;  // qemu translates one block at a time.
  std::vector<const BasicBlock*> executed_blocks;
  bool is_tracing = false;
};

Tracer& GetTracer() {
  static Tracer tracer;
  return tracer;
}

// The windows start at irregular distances, which no loop's period divides.
void WriteWindows(const std::vector<const BasicBlock*>& blocks, const std::string& path) {
  uint64_t total_count = 0;
  for (const BasicBlock* block : blocks) total_count += block->size();
  std::ofstream output(path);
  output << total_count << '\n';
  size_t first_index = 0;
  uint64_t skipped_count = 0;
  for (uint64_t window = 0; window < kWindowCount && total_count > 0; ++window) {
    const uint64_t start = total_count * (window * 97 + window * 60 % 97) / (kWindowCount * 97);
    while (skipped_count + blocks[first_index]->size() <= start) {
      skipped_count += blocks[first_index++]->size();
    }
    for (size_t index = first_index, count = 0; count < kWindowInstructionCount; ++index) {
      const BasicBlock& block = *blocks[index % blocks.size()];
      for (const uint32_t word : block) output << word << ' ';
      count += block.size();
    }
    output << '\n';
  }
}

void RecordExecution(unsigned thread_index, void* block) {
  if (thread_index != 0 || !GetTracer().is_tracing) return;
  GetTracer().executed_blocks.push_back(static_cast<const BasicBlock*>(block));
}

void RecordTranslation(uint64_t /*plugin*/, void* translated_block) {
  BasicBlock& block = GetTracer().blocks.emplace_back(qemu_plugin_tb_n_insns(translated_block));
  for (size_t index = 0; index < block.size(); ++index) {
    const void* instruction = qemu_plugin_tb_get_insn(translated_block, index);
    std::memcpy(&block[index], qemu_plugin_insn_data(instruction), sizeof(uint32_t));
  }
  qemu_plugin_register_vcpu_tb_exec_cb(translated_block, RecordExecution, 0, &block);
}

template <typename... OtherArguments>
void RecordSystemCall(uint64_t /*plugin*/, unsigned thread_index, int64_t number, uint64_t clock_id,
                      OtherArguments... /*arguments*/) {
  if (thread_index != 0 || number != kClockGettimeNumber || clock_id != kThreadCpuClockId) return;
  Tracer& tracer = GetTracer();
  if (tracer.is_tracing) WriteWindows(tracer.executed_blocks, tracer.output_path);
  tracer.executed_blocks.clear();
  tracer.is_tracing = !tracer.is_tracing;
}

}  // namespace
}  // namespace codedlm::testing

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int qemu_plugin_install(uint64_t plugin, const void* /*info*/, int argument_count,
                                   char** arguments) {
  namespace tracer = codedlm::testing;
  constexpr std::string_view kPrefix = "output=";
  if (argument_count != 1 || !std::string_view(arguments[0]).starts_with(kPrefix)) return 1;
  tracer::GetTracer().output_path = arguments[0] + kPrefix.size();
  qemu_plugin_register_vcpu_tb_trans_cb(plugin, tracer::RecordTranslation);
  qemu_plugin_register_vcpu_syscall_cb(plugin, tracer::RecordSystemCall);
  return 0;
}
