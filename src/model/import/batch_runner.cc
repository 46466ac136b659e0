#include "model/import/batch_runner.h"

#include <sys/mman.h>
#include <unistd.h>

#include "kernels/matrix_multiply.h"

namespace codedlm::model {
namespace {

constexpr ptrdiff_t kMaxResidentMatrixBytes = ptrdiff_t{2} << 30;

}  // namespace

Result<std::unique_ptr<BatchRunner>> BatchRunner::Open(const std::filesystem::path& directory,
                                                       ThreadPool& pool) {
  CODEDLM_ASSIGN_OR_RETURN(const Model model, Model::Open(directory));
  CODEDLM_ASSIGN_OR_RETURN(std::vector<kernels::PackedMatrixView> matrices,
                           model.MapMatrices(pool));
  return std::make_unique<BatchRunner>(model, std::move(matrices), pool);
}

BatchRunner::BatchRunner(const Model& model, std::vector<kernels::PackedMatrixView> matrices,
                         ThreadPool& pool)
    : model_(model),
      matrices_(std::move(matrices)),
      pool_(pool),
      layout_(model.GetConfig()),
      pass_(model, pool) {}

Status BatchRunner::RunChunks(std::span<const Chunk> chunks, const LinearFunction& linear) {
  const uint64_t epoch = model_.GetDamageEpoch();
  caches_.resize(chunks.size(), SequenceCache(layout_));
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (chunks[index].first_position == 0) caches_[index] = SequenceCache(layout_);
    CODEDLM_CHECK(chunks[index].first_position == caches_[index].GetPositionCount());
    caches_[index].StartChunk(chunks[index].tokens.size());
  }
  pass_.Start(chunks);
  while (pass_.GetStage() != ForwardPass::Stage::kDone) {
    if (pass_.GetStage() == ForwardPass::Stage::kAttention) {
      RunAttention();
      continue;
    }
    const uint32_t index = pass_.GetMatrixIndex();
    const std::span<const int32_t> products = linear ? linear(index, pass_.GetLinearInput())
                                                     : MultiplyInput(index, pass_.GetLinearInput());
    ReleaseMatrix(index);
    if (products.empty()) break;
    pass_.CompleteLinear(products, matrices_[index].GetRowCount());
  }
  for (SequenceCache& cache : caches_) cache.FinishChunk();
  return model_.VerifyParameters(epoch);
}

Status BatchRunner::RunSequences(const TokenSequences& sequences, const LinearFunction& linear) {
  std::vector<Chunk> chunks;
  for (const std::vector<TokenId>& tokens : sequences) {
    chunks.push_back({.tokens = tokens, .needs_logits = true, .needs_all_logits = true});
  }
  return RunChunks(chunks, linear);
}

std::span<int32_t> BatchRunner::MultiplyInput(uint32_t matrix_index, std::span<const int8_t> input,
                                              size_t spare_token_count) {
  const kernels::PackedMatrixView& matrix = matrices_[matrix_index];
  const size_t token_count = input.size() / matrix.GetColumnCount();
  products_.clear();
  products_.resize((token_count + spare_token_count) * matrix.GetRowCount());
  kernels::MultiplyMatrix(matrix, input, products_, matrix.GetRowCount(), &pool_);
  return products_;
}

void BatchRunner::RunAttention() {
  std::vector<KvSequenceView> views;
  views.reserve(caches_.size());
  for (SequenceCache& cache : caches_) views.push_back(cache.ViewLayer(pass_.GetLayer()));
  pass_.AttendResident(views);
  pass_.CompleteAttention();
}

// Unmaps the pages of a matrix past the resident ones. The page cache keeps them if it has room.
void BatchRunner::ReleaseMatrix(uint32_t matrix_index) const {
  const ByteView bytes = matrices_[matrix_index].GetBytes();
  const uint8_t* end = bytes.data() + bytes.size();
  if (end - matrices_[0].GetBytes().data() <= kMaxResidentMatrixBytes) return;
  const size_t page_offset = reinterpret_cast<uintptr_t>(bytes.data()) % getpagesize();
  madvise(const_cast<uint8_t*>(bytes.data() - page_offset), page_offset + bytes.size(),
          MADV_DONTNEED);
}

}  // namespace codedlm::model
