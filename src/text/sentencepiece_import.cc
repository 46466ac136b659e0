#include "text/sentencepiece_import.h"

#include <algorithm>
#include <cmath>

#include "base/token_id.h"
#include "base/utf8.h"
#include "text/sentencepiece_file.pb.h"
#include "text/word_splitter.h"

namespace codedlm::text {
namespace {

using sentencepiece::ModelFile;

constexpr int kBpeAlgorithm = 2;
constexpr int kUnknownPiece = 2;
constexpr int kControlPiece = 3;
constexpr int kUserDefinedPiece = 4;

Status ValidateModel(const ModelFile& model) {
  if (model.training().algorithm() != kBpeAlgorithm) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unsupported SentencePiece model_type {} (1 is Unigram), expected {} (BPE)",
                     model.training().algorithm(), kBpeAlgorithm);
  }
  const ModelFile::Normalization& normalization = model.normalization();
  if (!normalization.character_map().empty() || normalization.removes_extra_spaces()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unsupported SentencePiece normalization {} with remove_extra_whitespaces = "
                     "{}, expected \"identity\" and false",
                     AbbreviateJson(normalization.name()), normalization.removes_extra_spaces());
  }
  for (const ModelFile::Piece& piece : model.pieces()) {
    if (std::isnan(piece.score()) || !IsValidUtf8(piece.spelling())) {
      return MakeError(StatusCode::kInvalidArgument, "the piece {} is malformed",
                       AbbreviateJson(piece.spelling()));
    }
  }
  return {};
}

// SentencePiece merges the pair whose result has the highest score, whichever way it is split.
Json ListMerges(const ModelFile& model, const Json& vocabulary) {
  std::vector<std::pair<float, Json>> merges;
  for (const ModelFile::Piece& piece : model.pieces()) {
    const std::string& spelling = piece.spelling();
    for (size_t size = spelling.size(); size-- > 1;) {
      const std::string left = spelling.substr(0, size);
      const std::string right = spelling.substr(size);
      if (vocabulary.contains(left) && vocabulary.contains(right)) {
        merges.emplace_back(piece.score(), Json::array({left, right}));
      }
    }
  }
  std::stable_sort(merges.begin(), merges.end(),
                   [](const auto& left, const auto& right) { return left.first > right.first; });
  Json result = Json::array();
  for (auto& [score, merge] : merges) result.push_back(std::move(merge));
  return result;
}

void AddSpaceHandling(const ModelFile& model, const Json& config, Json& description) {
  const Json& configured_prefix = GetMember(config, "add_prefix_space");
  const bool adds_space = configured_prefix.is_null() ? model.normalization().adds_leading_space()
                                                      : configured_prefix.get<bool>();
  const char* scheme = GetMember(config, "legacy") == true ? "always" : "first";
  const Json metaspace = {{"type", "Metaspace"},
                          {"replacement", kSpaceSymbol},
                          {"prepend_scheme", adds_space ? scheme : "never"},
                          {"split", false}};
  description["pre_tokenizer"] = metaspace;
  description["decoder"] = {{"type", "Sequence"},
                            {"decoders", Json::array({metaspace, {{"type", "ByteFallback"}}})}};
}

}  // namespace

Result<Json> ConvertSentencePieceModel(ByteView file, const Json& config) {
  ModelFile model;
  if (!model.ParseFromArray(file.data(), static_cast<int>(file.size())) || model.pieces().empty()) {
    return MakeError(StatusCode::kInvalidArgument, "not a SentencePiece model");
  }
  CODEDLM_RETURN_IF_ERROR(ValidateModel(model));
  Json bpe = {
      {"type", "BPE"}, {"fuse_unk", true}, {"byte_fallback", model.training().has_byte_fallback()}};
  Json added_tokens = Json::array();
  TokenId next_id = 0;
  for (const ModelFile::Piece& piece : model.pieces()) {
    const TokenId id = next_id++;
    bpe["vocab"][piece.spelling()] = id;
    if (piece.type() == kUnknownPiece) bpe["unk_token"] = piece.spelling();
    const bool is_special = piece.type() == kUnknownPiece || piece.type() == kControlPiece;
    if (is_special || piece.type() == kUserDefinedPiece) {
      added_tokens.push_back({{"id", id}, {"content", piece.spelling()}, {"special", is_special}});
    }
  }
  bpe["merges"] = ListMerges(model, bpe["vocab"]);
  for (const auto& [id, token] : GetMember(config, "added_tokens_decoder").items()) {
    added_tokens.emplace_back(token)["id"] = Json::parse(id);
  }
  Json description = {{"model", std::move(bpe)}, {"added_tokens", std::move(added_tokens)}};
  AddSpaceHandling(model, config, description);
  return description;
}

}  // namespace codedlm::text
