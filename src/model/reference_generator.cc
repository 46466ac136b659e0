#include "model/reference_generator.h"

#include <algorithm>
#include <deque>
#include <list>
#include <optional>
#include <unordered_map>
#include <utility>

#include "kernels/matrix_multiply.h"
#include "model/forward_pass.h"
#include "model/model_text.h"
#include "model/sequence_cache.h"

namespace codedlm::model {
namespace {

constexpr size_t kMaxRowsPerStep = 512;
constexpr size_t kMaxRunningJobs = 128;
// Bounds the logits of one step, which take 4 bytes per row and vocabulary entry.
constexpr size_t kMaxRowsWithAllLogits = 128;

using Block = SequenceCache::Block;

// The most recently used full blocks, by the digest of their token prefix.
class PrefixCache {
 public:
  explicit PrefixCache(size_t capacity) : capacity_(capacity) {}

  std::shared_ptr<Block> FindBlock(const Digest& name) {
    const auto found = entries_by_name_.find(name);
    if (found == entries_by_name_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->second;
  }

  void AddBlock(const Digest& name, std::shared_ptr<Block> block) {
    if (entries_by_name_.contains(name)) return;
    entries_.emplace_front(name, std::move(block));
    entries_by_name_[name] = entries_.begin();
    if (entries_.size() > capacity_) {
      entries_by_name_.erase(entries_.back().first);
      entries_.pop_back();
    }
  }

 private:
  using Entries = std::list<std::pair<Digest, std::shared_ptr<Block>>>;

  size_t capacity_;
  Entries entries_;
  std::unordered_map<Digest, Entries::iterator, DigestHash> entries_by_name_;
};

struct Sequence {
  explicit Sequence(const KvLayout& layout) : cache(layout) {}

  std::span<const TokenId> GetKnownTokens() const { return std::span(tokens).first(known_count); }
  // `block_index` follows the block that `prefix_name` names.
  Digest ComputeBlockName(size_t block_index) const {
    const std::span block_tokens(&tokens[block_index * kBlockPositions], kBlockPositions);
    return Hasher().AddBytes(prefix_name).AddBytes(ViewBytes(block_tokens)).FinishDigest();
  }

  ReferenceJob job;
  std::optional<sampling::TokenSampler> sampler;
  // The prompt, the answer so far, and the rest of the expected answer.
  std::vector<TokenId> tokens;
  size_t known_count = 0;  // Of the first two.
  SequenceCache cache;
  Digest prefix_name{};  // Of the last full block.
  bool is_finished = false;
};

size_t CountReservedBlocks(const ReferenceJob& job) {
  return DivideRoundingUp(job.prompt.size() + job.parameters.max_token_count, kBlockPositions);
}

}  // namespace

class ReferenceGenerator::Scheduler {
 public:
  Scheduler(const Model& model, text::TextCodec codec,
            std::vector<kernels::PackedMatrixView> matrices, ThreadPool& pool, uint64_t cache_bytes)
      : model_(model),
        codec_(std::move(codec)),
        layout_(model.GetConfig()),
        matrices_(std::move(matrices)),
        pool_(pool),
        pass_(model, pool),
        block_capacity_(cache_bytes / (layout_.GetBlockValueSize() + layout_.GetBlockScaleSize())),
        prefix_cache_(block_capacity_ / 4) {}

  void AddJob(ReferenceJob job) {
    CODEDLM_CHECK(!job.prompt.empty() && job.parameters.max_token_count > 0);
    CODEDLM_CHECK(job.prompt.size() + job.parameters.max_token_count <=
                  model_.GetConfig().context_length);
    waiting_.push_back(std::move(job));
  }

  const text::TextCodec& GetTextCodec() const { return codec_; }
  size_t GetUnfinishedJobCount() const { return waiting_.size() + running_.size(); }

  Status RunStep() {
    AdmitJobs();
    PlanChunks();
    const uint64_t epoch = model_.GetDamageEpoch();
    RunPass();
    CODEDLM_RETURN_IF_ERROR(model_.VerifyParameters(epoch));
    for (size_t index = 0; index < chunks_.size(); ++index) CompleteChunk(index);
    running_.remove_if([](const Sequence& sequence) { return sequence.is_finished; });
    return {};
  }

 private:
  // Running jobs may reserve the three quarters of the capacity that the prefix cache leaves.
  void AdmitJobs() {
    size_t reserved_count = 0;
    for (const Sequence& sequence : running_) reserved_count += CountReservedBlocks(sequence.job);
    while (!waiting_.empty() && running_.size() < kMaxRunningJobs) {
      reserved_count += CountReservedBlocks(waiting_.front());
      if (!running_.empty() && reserved_count > block_capacity_ - block_capacity_ / 4) return;
      Sequence& sequence = running_.emplace_back(layout_);
      sequence.job = std::move(waiting_.front());
      sequence.tokens = sequence.job.prompt;
      sequence.sampler.emplace(codec_, sequence.job.parameters, sequence.tokens.size());
      sequence.known_count = sequence.tokens.size();
      const std::vector<TokenId>& expected_answer = sequence.job.expected_answer;
      // The last token of an answer is no input.
      const size_t input_count =
          std::min<size_t>(expected_answer.size(), sequence.job.parameters.max_token_count - 1);
      std::copy_n(expected_answer.begin(), input_count, std::back_inserter(sequence.tokens));
      waiting_.pop_front();
    }
  }

  // The last token is never taken from the cache, because its logits are needed.
  void ReuseCachedBlocks(Sequence& sequence) {
    for (size_t begin = sequence.cache.GetPositionCount();
         begin % kBlockPositions == 0 && begin + kBlockPositions < sequence.known_count;
         begin += kBlockPositions) {
      const Digest name = sequence.ComputeBlockName(begin / kBlockPositions);
      std::shared_ptr<Block> block = prefix_cache_.FindBlock(name);
      if (block == nullptr) return;
      sequence.cache.AppendSealedBlock(std::move(block));
      sequence.prefix_name = name;
    }
  }

  // Serves the oldest jobs first, so a job's prefix is usually cached before later jobs need it.
  void PlanChunks() {
    chunks_.clear();
    scheduled_.clear();
    size_t free_row_count = kMaxRowsPerStep;
    for (Sequence& sequence : running_) {
      if (free_row_count == 0) break;
      if (!sequence.job.on_logits) ReuseCachedBlocks(sequence);
      const size_t begin = sequence.cache.GetPositionCount();
      const bool is_in_prompt = begin < sequence.job.prompt.size();
      const size_t limit = is_in_prompt ? sequence.job.prompt.size() : sequence.tokens.size();
      const bool needs_all_logits = sequence.job.on_logits || (!is_in_prompt && limit > begin + 1);
      if (needs_all_logits) free_row_count = std::min(free_row_count, kMaxRowsWithAllLogits);
      const size_t end = std::min(limit, begin + free_row_count);
      free_row_count -= end - begin;
      sequence.cache.StartChunk(end - begin);
      chunks_.push_back({.tokens = std::span(sequence.tokens).subspan(begin, end - begin),
                         .first_position = static_cast<uint32_t>(begin),
                         .needs_logits = end == limit,
                         .needs_all_logits = needs_all_logits});
      scheduled_.push_back(&sequence);
    }
  }

  void RunPass() {
    pass_.Start(chunks_);
    while (pass_.GetStage() != ForwardPass::Stage::kDone) {
      if (pass_.GetStage() == ForwardPass::Stage::kLinear) {
        RunLinearStage();
      } else {
        RunAttentionStage();
      }
    }
  }

  void RunLinearStage() {
    const kernels::PackedMatrixView& matrix = matrices_[pass_.GetMatrixIndex()];
    products_.resize(pass_.GetLinearRowCount() * matrix.GetRowCount());
    kernels::MultiplyMatrix(matrix, pass_.GetLinearInput(), products_, matrix.GetRowCount(),
                            &pool_);
    if (pass_.GetMatrixIndex() + 1 == matrices_.size()) ReportHeadInputs(matrix.GetColumnCount());
    pass_.CompleteLinear(products_, matrix.GetRowCount());
  }

  void ReportHeadInputs(size_t column_count) const {
    std::span<const int8_t> rows = pass_.GetLinearInput();
    for (size_t index = 0; index < chunks_.size(); ++index) {
      const Chunk& chunk = chunks_[index];
      if (!chunk.needs_logits && !chunk.needs_all_logits) continue;
      const ReferenceJob& job = scheduled_[index]->job;
      if (job.on_head_input) job.on_head_input(rows.first(column_count));
      rows = rows.subspan((chunk.needs_all_logits ? chunk.tokens.size() : 1) * column_count);
    }
  }

  void RunAttentionStage() {
    std::vector<KvSequenceView> views;
    for (Sequence* sequence : scheduled_) {
      views.push_back(sequence->cache.ViewLayer(pass_.GetLayer()));
    }
    pass_.AttendResident(views);
    pass_.CompleteAttention();
  }

  void CompleteChunk(size_t chunk_index) {
    const Chunk& chunk = chunks_[chunk_index];
    Sequence& sequence = *scheduled_[chunk_index];
    const ReferenceJob& job = sequence.job;
    const size_t vocabulary_size = model_.GetConfig().vocabulary_size;
    sequence.cache.FinishChunk();
    for (size_t block = chunk.first_position / kBlockPositions;
         block < sequence.cache.GetPositionCount() / kBlockPositions; ++block) {
      sequence.prefix_name = sequence.ComputeBlockName(block);
      prefix_cache_.AddBlock(sequence.prefix_name, sequence.cache.GetSealedBlock(block));
    }
    if (!chunk.needs_logits && !chunk.needs_all_logits) return;
    // AppendToken can invalidate chunk.tokens.
    const size_t end = sequence.cache.GetPositionCount();
    std::span<const int32_t> logits = pass_.GetLogits(chunk_index);
    for (size_t position = end - logits.size() / vocabulary_size;
         position < end && !sequence.is_finished; ++position) {
      const std::span row = logits.first(vocabulary_size);
      logits = logits.subspan(vocabulary_size);
      if (job.on_logits) job.on_logits(static_cast<uint32_t>(position), row);
      if (position + 1 == sequence.known_count) {
        AppendToken(sequence, sequence.sampler->SampleToken(row, sequence.GetKnownTokens()));
      }
    }
  }

  static void AppendToken(Sequence& sequence, const sampling::SampledToken& sampled) {
    const ReferenceJob& job = sequence.job;
    if (sequence.known_count == sequence.tokens.size()) sequence.tokens.push_back(sampled.token);
    const TokenId expected_token =
        std::exchange(sequence.tokens[sequence.known_count++], sampled.token);
    if (job.on_token) job.on_token(sampled);
    sequence.is_finished = sampled.finish_reason.has_value() || sampled.token != expected_token;
    const std::span answer = sequence.GetKnownTokens().subspan(job.prompt.size());
    if (sequence.is_finished) job.on_answer({answer.begin(), answer.end()});
  }

  Model model_;
  text::TextCodec codec_;
  KvLayout layout_;
  std::vector<kernels::PackedMatrixView> matrices_;
  ThreadPool& pool_;
  ForwardPass pass_;
  size_t block_capacity_;
  PrefixCache prefix_cache_;

  std::deque<ReferenceJob> waiting_;
  std::list<Sequence> running_;
  std::vector<Chunk> chunks_;
  std::vector<Sequence*> scheduled_;  // By chunk.
  Buffer<int32_t> products_;
};

Result<ReferenceGenerator> ReferenceGenerator::Create(const Model& model, ThreadPool& pool,
                                                      uint64_t cache_bytes) {
  CODEDLM_ASSIGN_OR_RETURN(text::TextCodec codec, LoadTextCodec(model));
  CODEDLM_ASSIGN_OR_RETURN(std::vector<kernels::PackedMatrixView> matrices,
                           model.MapMatrices(pool));
  return ReferenceGenerator(
      std::make_unique<Scheduler>(model, std::move(codec), std::move(matrices), pool, cache_bytes));
}

ReferenceGenerator::ReferenceGenerator(std::unique_ptr<Scheduler> scheduler)
    : scheduler_(std::move(scheduler)) {}
ReferenceGenerator::ReferenceGenerator(ReferenceGenerator&&) noexcept = default;
ReferenceGenerator& ReferenceGenerator::operator=(ReferenceGenerator&&) noexcept = default;
ReferenceGenerator::~ReferenceGenerator() = default;

const text::TextCodec& ReferenceGenerator::GetTextCodec() const {
  return scheduler_->GetTextCodec();
}

void ReferenceGenerator::AddJob(ReferenceJob job) { scheduler_->AddJob(std::move(job)); }

size_t ReferenceGenerator::GetUnfinishedJobCount() const {
  return scheduler_->GetUnfinishedJobCount();
}

Status ReferenceGenerator::RunStep() { return scheduler_->RunStep(); }

std::vector<TokenId> ReferenceGenerator::GenerateTokens(
    std::span<const TokenId> prompt, uint32_t token_count,
    const sampling::SamplingParameters& sampling) {
  std::vector<TokenId> tokens;
  AddJob({.prompt = {prompt.begin(), prompt.end()},
          .parameters = {.max_token_count = token_count, .sampling = sampling},
          .on_answer = [&](std::vector<TokenId> answer) { tokens = std::move(answer); }});
  while (tokens.empty()) CODEDLM_CHECK(RunStep().IsOk());
  return tokens;
}

}  // namespace codedlm::model
