#include "text/jinja/template.h"

#include <gmock/gmock.h>

namespace codedlm::text::jinja {
namespace {

using ::testing::HasSubstr;

Result<MarkedText> RenderSource(std::string_view source) {
  CODEDLM_ASSIGN_OR_RETURN(const Template parsed_template, Template::Parse(source));
  return parsed_template.RenderText(
      {{"content", Value::MakeString(MarkedText::FromContent(" a-b "))}});
}

std::string RenderOrGetError(std::string_view source) {
  const Result<MarkedText> text = RenderSource(source);
  return text.IsOk() ? text->GetText() : "error: " + text.GetStatus().GetMessage();
}

std::string RepeatText(std::string_view text, int count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

TEST(TemplateTest, ControlsWhitespaceAroundTags) {
  EXPECT_EQ(RenderOrGetError("  {% if 1 %}\n  {{ 1 }}\n  {% endif %}\nx\n"), "  1\nx");
  EXPECT_EQ(RenderOrGetError("a \n{{- 1 -}} \n b {# c #}\nd"), "a1b d");
  EXPECT_EQ(RenderOrGetError("  {%+ if 1 +%}\n{% endif %}"), "  \n");
}

TEST(TemplateTest, EvaluatesExpressionsAsPython) {
  EXPECT_EQ(RenderOrGetError("{{ 1 + 2 * 3 }} {{ -7 // 2 }} {{ -7 % 2 }} {{ 1 ~ none }}"),
            "7 -4 1 1None");
  EXPECT_EQ(RenderOrGetError("{{ 0 or 'a' }}{{ '' and x.y }}{{ 'b' if 0 }} {{ not 1 == 2 }}"),
            "a True");
  EXPECT_EQ(RenderOrGetError(R"({{ 'é\u20acx'[::-1] }} {{ 'é€'[-1] }} {{ 'é€'|length }})"),
            "x€é € 2");
  EXPECT_EQ(RenderOrGetError("{{ {'a': {'b': 5}}.a['b'] }}{{ [1][3] is defined }}"), "5False");
  EXPECT_EQ(
      RenderOrGetError("{{ 'a,b,c'.split(',', 1)|join('+') }} {{ x|default('éA')|capitalize }}"),
      "a+b,c Éa");
}

TEST(TemplateTest, OnlyANamespaceOutlivesAnIteration) {
  EXPECT_EQ(RenderOrGetError("{% set a = 0 %}{% set n = namespace(a=0) %}"
                             "{% for x, y in [(1, 2), (3, 4), (5, 6)] if x != 3 %}"
                             "{% set a = a + y %}{% set n.a = n.a + y %}{{ a }}/{{ loop.length }} "
                             "{% endfor %}{{ a }} {{ n.a }}"),
            "2/2 6/2 0 8");
}

TEST(TemplateTest, MacroTakesDefaultsRecursesAndCannotSeeItsCallersVariables) {
  EXPECT_EQ(RenderOrGetError("{% set top = 't' %}{% macro f(n, end='.') %}{{ n }}{{ i }}"
                             "{{ f(n - 1, end=top) if n else end }}{% endmacro %}"
                             "{% for i in [0, 2] %}{{ f(i)|upper }}{{ i }} {% endfor %}"),
            "0.0 210T2 ");
  EXPECT_THAT(RenderOrGetError("{% macro f() %}{% endmacro %}{{ f(x=1) }}"), HasSubstr("'f'"));
  EXPECT_THAT(RenderOrGetError("{% macro f() %}{{ f() }}{% endmacro %}{{ f() }}"),
              HasSubstr("deeply"));
}

TEST(TemplateTest, JumpsLeaveTheInnermostLoop) {
  EXPECT_EQ(
      RenderOrGetError("{% set x %}{% for i in range(5) %}{% if i == 1 %}{% continue %}{% endif %}"
                       "{% for j in 'ab' %}{{ j }}{% break %}{% endfor %}{{ i }}"
                       "{% if i == 2 %}{% break %}{% endif %}{% endfor %}{% endset %}[{{ x }}]"),
      "[a0a2]");
  EXPECT_THAT(RenderOrGetError("{% break %}"), HasSubstr("outside a loop"));
}

TEST(TemplateTest, SerializesMappingsInInsertionOrder) {
  const std::string value = R"({'b': [1, none, true, {}], 'a': 'é"\n\x01'})";
  EXPECT_EQ(RenderOrGetError("{{ " + value + "|tojson }}"),
            R"({"b": [1, null, true, {}], "a": "é\"\n\u0001"})");
  EXPECT_EQ(RenderOrGetError("{{ " + value + " }}"),
            R"({'b': [1, None, True, {}], 'a': 'é"\n\x01'})");
  EXPECT_EQ(RenderOrGetError("{{ {'b': [1]}|tojson(indent=1) }}"), "{\n \"b\": [\n  1\n ]\n}");
  EXPECT_EQ(RenderOrGetError("{% for k, v in {'b': 1, 'a': 2}.items() %}{{ k ~ v }}{% endfor %}"),
            "b1a2");
}

TEST(TemplateTest, OperationsKeepTheMarkOfEachByte) {
  const MarkedText text = *RenderSource("<{{ ('[' + content|trim|upper).replace('-', '+')[1:] }}>");
  ASSERT_EQ(text.GetText(), "<A+B>");
  for (size_t offset = 0; offset < 5; ++offset)
    EXPECT_EQ(text.IsMarkup(offset, 1), offset % 2 == 0);
}

TEST(TemplateTest, ErrorNamesTheCause) {
  EXPECT_EQ(RenderOrGetError("{{ raise_exception('no system role') }}"), "error: no system role");
  EXPECT_EQ(RenderOrGetError("{% if 0 %}{{ 1|wordwrap }}{% endif %}ok"), "ok");
  EXPECT_THAT(RenderOrGetError("{{ 1|wordwrap }}"), HasSubstr("'wordwrap'"));
  EXPECT_THAT(RenderOrGetError("{% include 'x' %}"), HasSubstr("'include'"));
  EXPECT_THAT(RenderOrGetError("{% if 1 %}"), HasSubstr("'endif'"));
  EXPECT_THAT(RenderOrGetError("{{ 'a"), HasSubstr("ends inside a tag"));
  EXPECT_THAT(RenderOrGetError("{{ 'a' + 1 }}"), HasSubstr("expected string, got integer"));
  EXPECT_THAT(RenderOrGetError("{{ 1 // 0 }}"), HasSubstr("division by zero"));
}

TEST(TemplateTest, BoundsDepthTimeAndMemory) {
  for (const char* unit : {"(", "not ", "1+", "x.", "[", "1 if 1 else "}) {
    EXPECT_THAT(RenderOrGetError("{{" + RepeatText(unit, 10000) + "x}}"), HasSubstr("deeper"));
  }
  const auto repeat_statement = [](const std::string& statement) {
    return RenderOrGetError("{% set n = namespace(a='a') %}{% for i in range(99999) %}" +
                            statement + "{% endfor %}");
  };
  EXPECT_THAT(repeat_statement("{% set n.a = n.a + n.a %}"), HasSubstr("work limit"));
  EXPECT_THAT(repeat_statement("{% set x = range(99999) %}"), HasSubstr("work limit"));
  EXPECT_THAT(repeat_statement("{% set n.a = [n.a] %}"), HasSubstr("deeper"));
  EXPECT_THAT(repeat_statement("{% set n.a = n %}"), HasSubstr("namespace"));
}

}  // namespace
}  // namespace codedlm::text::jinja
