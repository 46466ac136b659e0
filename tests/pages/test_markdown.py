"""The chat page's rendering of Markdown."""

import random
import re

import pytest
from page_support import assert_no_horizontal_overflow, complete_turn, fix_answer_text, open_page
from playwright.sync_api import expect

from page_model import TABLE_ANSWER

pytestmark = pytest.mark.xdist_group("markdown")

LINK = '<a href="https://a.example/b" target="_blank" rel="noreferrer">https://a.example/b</a>'
ITEM = '<li><span class="bullet">- </span>'
EXPECTED_HTML = {
    "a\r\nb\r\n\r\nc": "<p>a\nb</p><p>c</p>",
    "# A\ntext\n---": "<h2>A</h2><p>text</p><hr>",
    "**2 L** *a* _b_ `*c*`": "<p><strong>2 L</strong> <em>a</em> <em>b</em> <code>*c*</code></p>",
    "***a*** **b *c* d**": "<p><em><strong>a</strong></em> <strong>b <em>c</em> d</strong></p>",
    "Step 2 is *not* step 3": "<p>Step 2 is <em>not</em> step 3</p>",
    r"\*a\*": "<p>*a*</p>",
    "- a\n  - b\n\n- c": f"<ul>{ITEM}<p>a</p><ul>{ITEM}<p>b</p></li></ul></li>"
    f"{ITEM}<p>c</p></li></ul>",
    '"*a*" (**b**), **c**-d. *e*:': '<p>"<em>a</em>" (<strong>b</strong>), <strong>c</strong>-d. '
    "<em>e</em>:</p>",
    "3. a\n7) b": '<ol><li value="3"><p>a</p></li><li value="7"><p>b</p></li></ol>',
    "> a\n> b": "<blockquote><p>&gt; a\n&gt; b</p></blockquote>",
    "```py\n# <a>\n\n  b\n```\nc": '<pre dir="ltr"># &lt;a&gt;\n\n  b</pre><p>c</p>',
    "```\nunfinished": '<pre dir="ltr">unfinished</pre>',
    "|a|\n|:-|\n|1|2|": '<table><tr><th>a</th></tr><tr><td colspan="1">|1|2|</td></tr></table>',
    "  |N\n-|-\n  |5": "<table><tr><th></th><th>N</th></tr><tr><td></td><td>5</td></tr></table>",
    "|N|P|\n|-|-|\n|5|": "<table><tr><th>N</th><th>P</th></tr>"
    '<tr><td colspan="2">|5|</td></tr></table>',
    "|N|P|\n|-|-|\n|5||": "<table><tr><th>N</th><th>P</th></tr>"
    "<tr><td>5</td><td></td></tr></table>",
    "|N|P|\n-|-\n|5|": "<table><tr><th>N</th><th>P</th></tr>"
    '<tr><td colspan="2">|5|</td></tr></table>',
    "|N|P|\n|-|-|\n  |5": "<table><tr><th>N</th><th>P</th></tr>"
    '<tr><td colspan="2">  |5</td></tr></table>',
    "|N|P|\n-|-\n|5": "<table><tr><th>N</th><th>P</th></tr>"
    '<tr><td colspan="2">|5</td></tr></table>',
    "N|P\n-|-\n|1|2|\n|5": "<table><tr><th>N</th><th>P</th></tr><tr><td>1</td><td>2</td></tr>"
    '<tr><td colspan="2">|5</td></tr></table>',
    "N|P\n|-|-|\n|5|": "<table><tr><th>N</th><th>P</th></tr>"
    '<tr><td colspan="2">|5|</td></tr></table>',
    "|N|P|\n|-|-|-|\n|a|5|7|": "<p>|N|P|\n|-|-|-|\n|a|5|7|</p>",
    "[label](https://a.example/b)": f"<p>label ({LINK})</p>",
    "![image](https://a.example/b)": f"<p>image ({LINK})</p>",
}
LITERAL_TEXTS = [
    "2*3*4 and 2 * 3 * 4 and 2**3**4",
    "(1+2)*3*(4+5) and 5%*2*.5",
    "5 kg *2 + 3 kg* 4",
    "area *.5 + rate* n",
    *(f"5 kg *{factor} + 3 kg* 4" for factor in ["-2", "(2+1)", "$2", "n"]),
    "> 5 mm\n>= 7 mm",
    "~5 to ~7 L, field_a_b, \\(x\\)",
    "2024. A dry year",
    "**unfinished",
    "[a](javascript:alert`1) [b](data:text/html,x)",
    "[rate]: 2.5",
    "<img src=x onerror=alert(1)> <!-- 5 L --> &lt;",
]


def render_texts(page, texts):
    """Renders each text at once, and character by character as a stream does."""
    return page.evaluate(
        """async (texts) => {
          const {renderMarkdown} = await import("/assets/markdown.js");
          return texts.map((text) => {
            const [whole, streamed] = [0, 1].map(() => document.createElement("div"));
            renderMarkdown(whole, text);
            for (let size = 0; size <= text.length; ++size) {
              renderMarkdown(streamed, text.slice(0, size));
            }
            return {html: whole.innerHTML, text: whole.textContent, streamed: streamed.innerHTML};
          });
        }""",
        list(texts),
    )


@pytest.fixture(autouse=True)
def open_chat_page(page, page_station):
    open_page(page, page_station.replicas[0])


def test_constructs_become_elements_and_quantities_and_html_stay_text(page):
    results = render_texts(page, EXPECTED_HTML)
    assert [result["html"] for result in results] == list(EXPECTED_HTML.values())
    assert [result["text"] for result in render_texts(page, LITERAL_TEXTS)] == LITERAL_TEXTS


def test_signs_and_operators_of_quantities_are_kept(page):
    texts = [
        "120\n+ 35\n- 20\n* 2\n= 270",
        "price\n+ VAT\n- discount",
        "- 5 °C",
        *(f"> {limit}" for limit in ["**5 mm**", "₹500", "½ inch", "~5 mm", "pH 7", "five"]),
        r"\frac{1}{2}*3*\frac{1}{4} and x^{2}*3*\pi and a^{*} + b^{*}",
        '2 *3* 4 and 5"*3"*[2] and 3°*x*√2',
        "# of plants: 5",
    ]
    for text, result in zip(texts, render_texts(page, texts), strict=True):
        assert "".join(result["text"].split()) == "".join(text.replace("**", "").split())


def test_random_markup_loses_no_digit_and_streams_to_the_same_elements(page):
    generator = random.Random(1)
    pieces = [*"*_`|\\[]()>#-~ \n\n579", "**", "```", "- ", "1. ", "\n|-|\n", "<b>", "](http://a"]
    texts = ["".join(generator.choices(pieces, k=40)) for _ in range(300)]
    texts += [">" * 200 + "a5", "- " * 200 + "5"]
    for text, result in zip(texts, render_texts(page, texts), strict=True):
        assert re.findall(
            "[579]", re.sub(r'</?h\d>|href="[^"]*"', "", result["html"])
        ) == re.findall("[579]", text), text
        assert result["streamed"] == result["html"], text
        assert "<b>" not in result["html"], text


def test_streamed_table_and_code_fit_a_phone(page):
    fix_answer_text(page, TABLE_ANSWER)
    complete_turn(page, "**Plan?**")
    expect(page.locator(".question")).to_have_text("**Plan?**")
    expect(page.get_by_role("heading", name="Plan")).to_be_visible()
    expect(page.locator(".answer-text td")).to_have_count(6)
    assert_no_horizontal_overflow(page)
