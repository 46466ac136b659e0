#include "text/sentencepiece_import.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/token_id.h"
#include "base/utf8.h"
#include "text/sentencepiece_file.pb.h"
#include "text/token_id_reader.h"
#include "text/word_splitter.h"

namespace codedlm::text {
namespace {

using sentencepiece::ModelFile;

constexpr int kBpeAlgorithm = 2;
constexpr int kNormalPiece = 1;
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
  for (const auto& [is_set, option] :
       {std::pair(model.training().treats_space_as_suffix(), "treat_whitespace_as_suffix = true"),
        std::pair(!normalization.escapes_spaces(), "escape_whitespaces = false"),
        std::pair(!model.denormalization().character_map().empty(), "denormalization_rule_tsv")}) {
    if (is_set)
      return MakeError(StatusCode::kInvalidArgument, "unsupported SentencePiece option {}", option);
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
    // Otherwise a message that spells a control piece could become that piece.
    if (piece.type() != kNormalPiece) continue;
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

// Refuses the user-defined pieces for which `sentencepiece` and `transformers` give different ids,
// because the files do not tell which of them trained the model.
Status CheckUserDefinedPieces(const ModelFile& model, const Json& config, const Json& description) {
  const bool prepends_after_pieces = description["pre_tokenizer"]["prepend_scheme"] == "always";
  const Json& listed_tokens = GetMember(config, "added_tokens_decoder");
  for (int id = 0; id < model.pieces_size(); ++id) {
    const ModelFile::Piece& piece = model.pieces(id);
    if (piece.type() != kUserDefinedPiece) continue;
    const bool has_space = piece.spelling().find(kSpaceSymbol) != std::string::npos;
    if (has_space || (prepends_after_pieces && !listed_tokens.contains(std::to_string(id)))) {
      return MakeError(StatusCode::kInvalidArgument,
                       "unsupported user-defined piece {} {}; add the model's tokenizer.json",
                       AbbreviateJson(piece.spelling()),
                       has_space ? "with the symbol of a space" : "with legacy = true");
    }
  }
  return {};
}

Status AppendConfiguredTokens(const ModelFile& model, const Json& config, Json& added_tokens) {
  for (const auto& [id_text, token] : GetMember(config, "added_tokens_decoder").items()) {
    const TokenId id = ReadTokenId(Json::parse(id_text));
    if (std::cmp_less(id, model.pieces_size())) {
      const ModelFile::Piece& piece = model.pieces(static_cast<int>(id));
      // A configuration may rename a reserved piece.
      const bool is_reserved = piece.type() == kControlPiece || piece.type() == kUserDefinedPiece;
      if (!is_reserved && token.at("content") != piece.spelling()) {
        return MakeError(StatusCode::kInvalidArgument,
                         "added_tokens_decoder or added_tokens.json gives {} the id {} of the "
                         "piece {}",
                         AbbreviateJson(token["content"]), id, AbbreviateJson(piece.spelling()));
      }
    }
    added_tokens.emplace_back(token)["id"] = id;
  }
  return {};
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
  CODEDLM_RETURN_IF_ERROR(AppendConfiguredTokens(model, config, added_tokens));
  Json description = {{"model", std::move(bpe)}, {"added_tokens", std::move(added_tokens)}};
  AddSpaceHandling(model, config, description);
  CODEDLM_RETURN_IF_ERROR(CheckUserDefinedPieces(model, config, description));
  return description;
}

}  // namespace codedlm::text
