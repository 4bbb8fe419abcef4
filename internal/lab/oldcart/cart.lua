-- One step of confirming a cart, for every language. It returns the next step's key and arguments, or
-- 'sold' or 'void'. Any step may be repeated at any time. journal/140-the-cart.md argues why.
local key, step, cart, call = KEYS[1], ARGV[1], ARGV[2], redis.call

local function tagOf(name) return name:match('^[^{]*({[^}]+})') end

-- Returns [[tag, [[key, units]...]]...] as JSON, sorted. A seat's units are 'seat'.
local function describe()
  local names, units, parts, byTag = {}, {}, {}, {}
  for i = 3, #ARGV, 2 do
    local name, n = ARGV[i], ARGV[i + 1]
    if units[name] or #name > 800 or not tagOf(name) or not (n == 'seat' or n:match('^[1-9]%d*$')) then return end
    names[#names + 1], units[name] = name, n
  end
  table.sort(names)
  for _, name in ipairs(names) do
    local tag = tagOf(name)
    if not byTag[tag] then
      byTag[tag] = {}
      table.insert(parts, {tag, byTag[tag]})
    end
    table.insert(byTag[tag], {name, units[name]})
  end
  return cjson.encode(parts)
end

local function sell(items)
  for _, item in ipairs(items) do
    if item[2] == 'seat' then redis.pcall('SET', item[1], 'sold:' .. cart, 'IFEQ', 'lock:' .. cart) end
  end
end

-- So many items are locked, and the rest may be held.
local function release(items, locked)
  for i, item in ipairs(items) do
    local name, n = unpack(item)
    if n == 'seat' then
      redis.pcall('DELIFEQ', name, i <= locked and 'lock:' .. cart or cart)
    elseif i <= locked then
      redis.pcall('REFUND', name, n)
    else
      redis.pcall('UNRESERVE', name, cart)
    end
  end
end

local function lock(items)
  for i, item in ipairs(items) do
    local name, n = unpack(item)
    local held
    if n == 'seat' then
      held = redis.pcall('GET', name) == cart and call('SET', name, 'lock:' .. cart)
    else
      local claimed = redis.pcall('CLAIM', name, cart)
      held = claimed == tonumber(n)
      if not held and type(claimed) == 'number' and claimed > 0 then call('REFUND', name, claimed) end
    end
    if not held then
      release(items, i - 1)
      return 'void'
    end
  end
  return 'lock'
end

-- For `verdict repair-carts`: a note names the other parts, and tells a key that was deleted from one that a restore has lost.
local note = 'verdict/cart:' .. cart .. ':' .. key
local function leaveNote(list, parts) call('SET', note, list .. ' ' .. parts, 'EX', 7 * 24 * 3600) end

local order, open = key .. ':order:' .. cart, key .. ':open:' .. cart
if step == 'open' then
  local parts = #ARGV > 2 and #ARGV <= 402 and #cart <= 128 and cart:match('^[%w_.-]+$') and describe()
  if not parts or #parts > 32768 then
    return redis.error_reply('BADCART a cart needs a name of letters, digits and _.- and 1 to 200 different keys, each with a {tag}; units are above 0')
  elseif call('SET', order, 'open ' .. parts, 'NX') then
    call('SET', open, '')
    leaveNote(key, parts)
  elseif call('GET', order):sub(6) ~= parts then
    return redis.error_reply('BADCART that name belongs to a cart with other contents')
  end
end
if step == 'open' or step == 'resume' then
  local record = call('GET', order)
  if not record then -- it was deleted meanwhile
    call('DEL', open)
    return 'pending'
  end
  local result = record:sub(1, 4) -- which is believed only if each part bears it out
  return {cjson.decode(record:sub(6))[1][1], result == 'open' and 'lock' or 'is-' .. result, cart, key, record:sub(6), '1'}
elseif step == 'close' then
  if call('DEL', open) == 1 and call('EXISTS', order) == 1 then call('SETRANGE', order, 0, ARGV[3]) end
  return ARGV[4] or ARGV[3]
end

-- A part's state goes from none to 'void', or from none to 'lock' and then to 'sold' or 'void'.
-- One that is sold proves that the cart is, even if another part's keys have since been deleted.
local list, parts, at, mark = ARGV[3], cjson.decode(ARGV[4]), tonumber(ARGV[5]), key .. '/cart:' .. cart
local items, state = parts[at][2], call('GET', mark)
local missing = step:sub(-4) == 'sold' and state ~= 'sold' and state ~= 'lock' and call('EXISTS', note) == 0
local answer = missing and 'pending' or ARGV[6] -- in the place of 'sold', once the other locks are sold
if step:sub(1, 3) == 'is-' and (missing or state == 'lock' or step == 'is-void' and state == 'sold') then
  return redis.error_reply('TORN a part of the cart was lost or deleted; see verdict repair-carts')
elseif step:sub(1, 3) == 'is-' and at == #parts then
  return step:sub(4)
elseif step == 'lock' and not state then
  state = lock(items)
  call('SET', mark, state)
  if state == 'lock' then leaveNote(list, ARGV[4]) end
elseif step == 'sold' and state == 'lock' then
  sell(items)
  call('SET', mark, step)
elseif step == 'void' and (state == 'lock' or not state) then
  release(items, state and #items or 0)
  call('SET', mark, step)
  if state then call('DEL', note) end
end
-- The lock may be days old, or an older gateway's, and a sold part without a note would look lost once it is deleted.
if step == 'sold' and (state == 'lock' or state == 'sold') then leaveNote(list, ARGV[4]) end
if step:sub(-4) ~= 'sold' and state == 'sold' or step == 'lock' and state == 'void' then
  step, at = state, 0
elseif step == 'lock' and at == #parts then
  step, at = 'sold', 0
elseif at == #parts then
  return {list, 'close', cart, step, answer}
end
return {parts[at + 1][1], step, cart, list, ARGV[4], tostring(at + 1), answer}
