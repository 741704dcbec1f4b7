// Builds and updates elements. Every string becomes a text node or an attribute value, never markup.

export const getElement = (id) => document.getElementById(id);

export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

// Returns the nodes of `text`, in which backticks enclose commands.
export const formatMessage = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;

function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return node;
  if (node.nodeType === Node.TEXT_NODE) return Object.assign(node, { data: expected.data });
  for (const name of node.getAttributeNames()) if (!expected.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of expected.attributes) node.setAttribute(name, value);
  updateChildren(node, ...expected.childNodes);
  return node;
}

// Like `replaceChildren`, but changes only what differs, so that the focus and selected text stay.
// Children are matched by `data-key`, or else by index.
export function updateChildren(parent, ...children) {
  const existing = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const nodes = children.map((child, index) => {
    const key = getKey(child, index);
    const node = existing.has(key) ? updateNode(existing.get(key), child) : child;
    existing.delete(key);
    return node;
  });
  for (const node of existing.values()) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}
