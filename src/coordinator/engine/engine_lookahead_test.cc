#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"
#include "sampling/answer_grammar.h"
#include "sampling/test_sampling.h"

namespace codedlm::coordinator {
namespace {

// The model leaves each listed string with a run of x. That lookahead ends when the penalty makes
// it prefer a byte that is not text. The letters depend on the cache.
constexpr std::string_view kLookaheadGrammar =
    R"({"repeat": {"json": {"enum": ["a", "b", "c", "d", "e"]}}})";

class EngineLookaheadTest : public EngineFixture {
 protected:
  static constexpr uint32_t kAnswerLength = 80;

  void StartConstrainedJob(const std::string& id, size_t prompt_length) {
    constexpr int32_t kBias = sampling::SamplingParameters::kMaxBias;
    sampling::InferenceParameters parameters{
        .max_token_count = kAnswerLength,
        .sampling = {.seed = prompt_length,
                     .frequency_penalty = sampling::SamplingParameters::kMaxPenalty,
                     .logit_bias = {{'x', kBias}, {0xff, kBias / 10 * 9}}},
        .grammar = std::string(kLookaheadGrammar)};
    for (const TokenId token : codec_.GetEndTokens())
      parameters.sampling.logit_bias[token] = -kBias;
    jobs_[id] = {.request_id = id,
                 .tokens = MakePrompt(prompt_length, prompt_length),
                 .prompt_token_count = static_cast<uint32_t>(prompt_length),
                 .parameters = parameters};
    ResumeJob(0, id);
  }

  // Compares each answer with the reference, and with a sampler on the logits of one pass over the
  // final tokens, which no lookahead token can have affected.
  void ExpectConstrainedAnswers() {
    model::ReferenceGenerator reference = *model::ReferenceGenerator::Create(model_, pool_);
    for (const auto& entry : jobs_) {
      const InferenceJob& job = entry.second;
      WaitForTokens(job.request_id, kAnswerLength);
      const std::vector<TokenId>& answer = answers_[job.request_id];
      reference.AddJob({.prompt = job.tokens,
                        .parameters = job.parameters,
                        .on_answer = [&](const auto& expected) { EXPECT_EQ(answer, expected); }});
      std::vector<TokenId> tokens = job.tokens;
      tokens.insert(tokens.end(), answer.begin(), answer.end());
      sampling::TokenSampler sampler(codec_, job.parameters, job.prompt_token_count);
      size_t lookahead_count = 0;
      // The length of a lookahead has no effect here.
      std::vector<int32_t> binary_logits(codec_.GetVocabularySize());
      binary_logits[0xff] = 100 << 16;
      const auto check_token = [&](uint32_t position, std::span<const int32_t> logits) {
        if (position + 1 < job.prompt_token_count || position + 1 == tokens.size()) return;
        sampling::SampledToken sampled =
            sampler.SampleToken(logits, std::span(tokens).first(position + 1));
        if (sampled.lookahead) {
          ++lookahead_count;
          sampled = SampleFinalToken(sampler, {tokens.begin(), tokens.begin() + position + 1},
                                     [&](const std::vector<TokenId>& context) {
                                       return context.size() == position + 1
                                                  ? std::vector(logits.begin(), logits.end())
                                                  : binary_logits;
                                     });
        }
        EXPECT_EQ(sampled.token, tokens[position + 1]) << position;
      };
      reference.AddJob({.prompt = tokens,
                        .parameters = {.max_token_count = 1},
                        .on_logits = check_token,
                        .on_answer = [](const auto& /*answer*/) {}});
      while (reference.GetUnfinishedJobCount() > 0) ASSERT_TRUE(reference.RunStep().IsOk());
      EXPECT_GE(lookahead_count, 3);
    }
  }

  // Returns the only session of engine 0, during a lookahead of several tokens after `token_count`
  // tokens of "job".
  Session& WaitForLookahead(size_t token_count) {
    const auto& sessions = engines_[0]->engine.GetSessions().GetAdmittedSessions();
    WaitUntil([&] {
      return answers_["job"].size() >= token_count && !sessions.empty() &&
             sessions.at(0)->CountLookaheadTokens() >= 2;
    });
    return *sessions.at(0);
  }

  text::TextCodec codec_ = *model::LoadTextCodec(model_);
};

TEST_F(EngineLookaheadTest, LookaheadTokenLeavesNoTraceAtAnyOffsetInABlock) {
  StartStation();
  for (size_t length = model::kBlockPositions - 12; length <= model::kBlockPositions; ++length)
    StartConstrainedJob(fmt::format("job{}", length), length);
  ExpectConstrainedAnswers();
}

// Such passes must commit a lookahead's positions, which then seal a block.
TEST_F(EngineLookaheadTest, LookaheadEndsWithOneRowPerPass) {
  tuning_.max_pass_row_count = 1;
  StartStation();
  for (size_t length = model::kBlockPositions - 6; length <= model::kBlockPositions; ++length)
    StartConstrainedJob(fmt::format("job{}", length), length);
  ExpectConstrainedAnswers();
}

// The progress clock of a decoding session runs while it waits for a pass, so it must get a token
// or a lookahead token before the others have had two each.
TEST_F(EngineLookaheadTest, AnswersTakeTurnsIfTheirLookaheadsExceedThePasses) {
  constexpr size_t kJobCount = 8;
  constexpr size_t kTokenCount = 10;
  tuning_.max_pass_row_count = 1;
  StartStation();
  for (size_t index = 0; index < kJobCount; ++index)
    StartConstrainedJob(fmt::format("job{}", index), 1 + index);
  std::map<std::string, std::vector<TokenId>> sequences;
  size_t result_count = 0;
  std::map<std::string, size_t> last_result_counts;  // At each session's last result.
  size_t max_wait_count = 0;
  WaitUntil([&] {
    for (const auto& session : engines_[0]->engine.GetSessions().GetAdmittedSessions()) {
      if (!session->IsDecoding()) continue;
      const std::string& id = session->job.request_id;
      const auto& tokens = session->sequence->GetTokens();
      if (!std::ranges::equal(sequences[id], tokens)) {
        sequences[id].assign(tokens.begin(), tokens.end());
        last_result_counts[id] = ++result_count;
      }
      max_wait_count = std::max(max_wait_count, result_count - last_result_counts[id]);
    }
    return std::ranges::all_of(
        jobs_, [&](const auto& job) { return answers_[job.first].size() >= kTokenCount; });
  });
  EXPECT_GT(result_count, 2 * kJobCount * kTokenCount);
  EXPECT_LT(max_wait_count, 2 * kJobCount);
}

TEST_F(EngineLookaheadTest, LookaheadOfAFirstTokenDoesNotWaitForARecomputation) {
  tuning_.max_pass_row_count = 8;
  StartStation();
  constexpr int32_t kBias = sampling::SamplingParameters::kMaxBias;
  // Without a penalty, the run of x has the maximum length of a branch.
  jobs_["job"] = {.request_id = "job",
                  .tokens = MakePrompt(2, 10),
                  .prompt_token_count = 10,
                  .parameters = {.max_token_count = kAnswerLength,
                                 .sampling = {.logit_bias = {{'x', kBias}, {'1', kBias / 2}}},
                                 .grammar = R"({"json": {"type": "integer"}})"}};
  ResumeJob(0, "job");
  WaitForLookahead(0);
  ASSERT_THAT(answers_["job"], ::testing::IsEmpty());
  answers_["long"] = {1};
  StartJob(0, "long", MakePrompt(1, 1000), 2);
  WaitForTokens("job", 1);
  EXPECT_EQ(answers_["long"].size(), 1);
}

TEST_F(EngineLookaheadTest, StandbyTakesOverDuringALookahead) {
  StartStation();
  StartConstrainedJob("job", 50);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForLookahead(20);
  engines_[0]->engine.StopJob("job");
  ResumeJob(1, "job");
  ExpectConstrainedAnswers();
}

// The text is complete after "a", so the sampler searches the model's run of x for a tool call.
TEST_F(EngineLookaheadTest, LongLookaheadComputesEachPositionOnce) {
  StartStation();
  constexpr uint32_t kPromptLength = model::kBlockPositions - 4;
  jobs_["job"] = {
      .request_id = "job",
      .tokens = MakePrompt(kPromptLength, kPromptLength),
      .prompt_token_count = kPromptLength,
      .parameters = {.max_token_count = kAnswerLength,
                     .sampling = {.logit_bias = {{'x', sampling::SamplingParameters::kMaxBias}}},
                     .grammar = sampling::FormatAnswerGrammar(
                         R"({"text": "a"})", {.tool_call_format = text::ToolCallFormat::kLlama},
                         schema::ContentKind::kText)}};
  ResumeJob(0, "job");
  const Session& session = WaitForLookahead(1);
  WaitUntil([&] { return session.CountLookaheadTokens() > model::kBlockPositions; });
  EXPECT_EQ(session.sequence->GetPendingCount(), 1);
  WaitForTokens("job", kAnswerLength);
  EXPECT_EQ(answers_["job"].front(), 'a');
}

TEST_F(EngineLookaheadTest, StatusReportsTheLookahead) {
  StartStation();
  StartConstrainedJob("job", 50);
  const auto& token_counts = engines_[0]->status.lookahead_token_counts;
  WaitUntil([&] { return token_counts.contains("job"); });
  EXPECT_GT(token_counts.at("job"), 0);
  WaitForTokens("job", kAnswerLength);
  WaitUntil([&] { return token_counts.empty(); });
}

TEST_F(EngineLookaheadTest, DamagedLookaheadIsRepaired) {
  StartStation();
  StartConstrainedJob("job", 50);
  WaitForLookahead(10).lookahead->branches.front().front() = '1';
  WaitForLookahead(30).lookahead->logits['a'] ^= 1 << 28;
  ExpectConstrainedAnswers();
}

TEST_F(EngineLookaheadTest, DamagedBlockIsComputedAgainDuringALookahead) {
  StartStation();
  StartConstrainedJob("job", 10);
  WaitForLookahead(10).sequence->GetOpenBlock().GetLayerView(1).values[0] ^= 0x40;
  ExpectConstrainedAnswers();
  EXPECT_GT(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

}  // namespace
}  // namespace codedlm::coordinator
