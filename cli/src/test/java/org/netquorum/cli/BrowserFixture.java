package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;

import com.sun.security.auth.module.UnixSystem;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.netquorum.operations.Prerequisites;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Gives each test a headless Chromium, and the means to read and click the web page. */
public abstract class BrowserFixture {
  private static final String GRAPH_DECLARATION =
      "const graph = document.getElementById('map-canvas')._cyreg.cy;";

  protected ChromeDriver browser;

  @BeforeEach
  protected void startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Prerequisites.requireProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,1100");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Prerequisites.requireProgram("chromedriver").toFile())
                .build(),
            options);
  }

  @AfterEach
  protected void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  protected void waitForText(String elementId, String text) throws InterruptedException {
    while (!browser.findElement(By.id(elementId)).getText().contains(text)) {
      Thread.sleep(50);
    }
  }

  protected String getText(String selector) {
    return (String)
        browser.executeScript("return document.querySelector(arguments[0]).textContent", selector);
  }

  protected void enterToken(String token) throws InterruptedException {
    if (!browser.findElement(By.id("token")).isDisplayed()) {
      clickButton("#token-change");
    }
    waitForReload(() -> browser.findElement(By.id("token")).sendKeys(token, Keys.ENTER));
  }

  /** Runs {@code trigger}, and waits until a new document has replaced the current one. */
  protected void waitForReload(Runnable trigger) throws InterruptedException {
    browser.executeScript("window.isOldDocument = true");
    trigger.run();
    while (!isNewDocumentLoaded()) {
      Thread.sleep(50);
    }
  }

  private boolean isNewDocumentLoaded() {
    try {
      return Boolean.TRUE.equals(
          browser.executeScript(
              "return !window.isOldDocument && document.readyState === 'complete'"));
    } catch (WebDriverException _) {
      return false; // The navigation has interrupted the script.
    }
  }

  protected void selectOption(String selectId, int index) {
    browser.executeScript(
        "const select = document.getElementById(arguments[0]); select.selectedIndex = arguments[1]; select.dispatchEvent(new Event('change'))",
        selectId,
        index);
  }

  protected void assertNoScriptErrors() {
    String log = browser.manage().logs().get("browser").getAll().toString();
    assertFalse(log.contains("Uncaught") || log.contains("Content Security"), log);
  }

  protected void showReservation(String id) {
    WebElement input = browser.findElement(By.id("reservation-id"));
    input.clear();
    input.sendKeys(id, Keys.ENTER);
  }

  protected int countElements(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  /** Unlike a click through the driver, it cannot miss a button that a poll replaces. */
  protected void clickButton(String selector) {
    browser.executeScript("document.querySelector(arguments[0]).click()", selector);
  }

  /** Returns the sorted labels of the map's elements that match a Cytoscape {@code selector}. */
  protected List<String> listMapLabels(String selector) {
    String script =
        "return graph.$(arguments[0]).map(element => element.isNode() ? element.data('label') : element.source().data('label') + '>' + element.target().data('label'))";
    return ((List<?>) browser.executeScript(GRAPH_DECLARATION + script, selector))
        .stream().map(Object::toString).sorted().toList();
  }

  protected void waitForMapLabels(String selector, String... expected) throws InterruptedException {
    while (!listMapLabels(selector).equals(List.of(expected))) {
      Thread.sleep(50);
    }
  }

  /** Clicks the first element of the map that matches {@code selector}, with the mouse. */
  protected void clickMap(String selector) {
    String script =
        """
        graph.container().scrollIntoView({block: "center", behavior: "instant"});
        const element = graph.$(arguments[0])[0];
        const {x, y} = element.isNode() ? element.renderedPosition() : element.renderedMidpoint();
        const {left, top} = graph.container().getBoundingClientRect();
        requestAnimationFrame(() => requestAnimationFrame(() => arguments[1]([left + x, top + y])));
        """;
    List<?> point = (List<?>) browser.executeAsyncScript(GRAPH_DECLARATION + script, selector);
    new Actions(browser)
        .moveToLocation(((Number) point.get(0)).intValue(), ((Number) point.get(1)).intValue())
        .click()
        .perform();
  }
}
